// Checks the two ways in which a truncate makes no cut of its own: see shared_truncates.rs and lengthening.rs in
// crates/client/src/session. A cut is one step here, since truncates.cc checks how it is made.
//
// A rank truncates a file to 2 units. A neighbour on its node truncates it to the same length at any time. A writer, on that node or
// another, writes the fourth unit, and may die while its write is in the network. A third node appends 2 units. The file starts with 1.
//
//   S1  Once the rank's truncate has returned, no write shows that had returned, or whose writer had died, before it began.
//   S2  No append survives whole that began below the truncate's length and ends beyond it. Neither order of the two gives that.
//
// Usage: shared_truncates [rule=value ...]
#include "explore.h"

int beganLater = 1;   // a rank shares only a truncate that began after its own call
int awaitsEnd = 1;    // and only once that has made its cut
int needsAlone = 1;   // an extension needs every other node's writer to have ended, with a report that no write is in doubt
int needsAtRest = 1;  // and no write of its own node to be unfinished
int takesTurn = 1;    // it holds the appends' turn from before that check until it has landed

enum Phase : u8 { IDLE, BEGUN, CHECKED, DONE };
enum Write : u8 { UNSENT, FLYING, LANDED, GONE };
enum Turn : u8 { FREE, RANK, APPENDER };

struct State {
  Phase rank, neighbour, append;
  Write write;
  Turn turn;
  u8 isRemote, isDead, wasOver, neighbourIsLater, growth, appendAt, straddles;
  int size() const { return write == LANDED ? 4 : 1 + growth; }
  void cut() { growth = 1, straddles = 0; if (write != UNSENT) write = GONE; }
};

void successors(const State& s, auto visit) {
  auto step = [&](bool is_enabled, auto change) { if (is_enabled) { State n = s; change(n), visit(n); } };
  for (u8 isRemote : {0, 1}) step(s.write == UNSENT, [&](State& n) { n.write = FLYING, n.isRemote = isRemote; });
  step(s.write == FLYING, [](State& n) { n.isDead = 1; });
  step(s.write == FLYING, [](State& n) { n.write = LANDED; });

  step(s.append == IDLE, [](State& n) { n.append = BEGUN; });
  step(s.append == BEGUN && s.turn == FREE, [](State& n) { n.append = CHECKED, n.turn = APPENDER, n.appendAt = n.size(); });
  step(s.append == CHECKED, [](State& n) {
    n.append = DONE, n.turn = FREE;
    // A cut that came after the append found the end counts as made after the whole append.
    if (n.appendAt == 1 && n.neighbour != DONE && n.rank != DONE) n.growth = 2, n.straddles = 1;
  });

  step(s.neighbour == IDLE, [](State& n) { n.neighbour = BEGUN, n.neighbourIsLater = n.rank != IDLE; });
  step(s.neighbour == BEGUN, [](State& n) { n.neighbour = DONE, n.cut(); });

  step(s.rank == IDLE, [](State& n) { n.rank = BEGUN, n.wasOver = n.write == LANDED || n.isDead; });
  auto finish = [](State& n) { n.rank = DONE; if (n.turn == RANK) n.turn = FREE; };
  step(s.rank == BEGUN, [&](State& n) { n.cut(), finish(n); });
  bool mayShare = (s.neighbourIsLater || !beganLater) && s.neighbour >= (awaitsEnd ? DONE : BEGUN);
  step(s.rank == BEGUN && mayShare, finish);

  step(s.rank == BEGUN && s.turn == FREE && takesTurn, [](State& n) { n.turn = RANK; });
  bool isInDoubt = s.write == FLYING && (s.isRemote ? needsAlone : needsAtRest);
  bool isAlone = !isInDoubt && s.append != BEGUN && s.append != CHECKED;
  step(s.rank == BEGUN && (s.turn == RANK || !takesTurn) && isAlone && s.size() < 2, [](State& n) { n.rank = CHECKED; });
  step(s.rank == CHECKED, [&](State& n) { n.growth += !n.growth, finish(n); });
}

const char* fault(const State& s) {
  if (s.rank == DONE && s.wasOver && s.write == LANDED) return "S1 a write from before the truncate shows after it";
  if (s.rank == DONE && s.straddles) return "S2 an append reaches past the length from below it";
  return nullptr;
}

int main(int argc, char** argv) {
#define RULE(name) {#name, &name}
  return explore<State>(argc, argv, {RULE(beganLater), RULE(awaitsEnd), RULE(needsAlone), RULE(needsAtRest), RULE(takesTurn)},
                        [](const State& s, auto visit) { successors(s, visit); }, fault);
}
