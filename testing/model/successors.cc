// What an old job may do to its successor's checkpoint, in three scenes. Every interleaving is tried.
//   scene=0  An unlink is sent up to three times, and its caller dies at any step. See meta/src/namespace/order.rs.
//   scene=1  A Slurm job's earlier run and another job share a node's writer, with no lapse. See runs.rs there. A token is taken to
//            be complete in one step, which fencing.cc justifies.
//   scene=2  A session sleeps through a lapse, and its mount may be restarted. See takeovers.rs there. The taker is known to be a
//            successor: the ages by which the code tells that are not modelled.
//   J1  A name that was seen after a write, which began after the unlink's caller died, is not then removed.
//   J2  Nothing of the old job lands once its successor's open has returned.
//   J3  No other job, and no session that began after the gap, is refused.
// Usage: successors [rule=value ...]
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

struct Rules {
  int scene = 0;
  int comparesPositions = 1;  // a change is refused if the file has been opened or closed since its client last heard
  int needsTurn = 1;          // ... or if the file has a writer, and the change is not in its turn
  int hides = 1;              // lookups wait from the start of that turn until its outcome
  int recalls = 1;            // ... and no cache has the name meanwhile
  int electionAlters = 1;     // a new leader takes everything for altered
  int endsRuns = 1;           // a later run's first change ends the earlier one at the service
  int renewsToken = 1;        // its open gives the file a token, if the earlier run has opened it
  int announcesRun = 1;       // a run's first descriptor asks the service, even if its node has a writer
  int checksRun = 1;          // a job's descriptor asks before it takes a new token; 2: the node's whole writer is fenced
  int inheritsGaps = 1;       // a mount takes over the gaps of the one before it
  int sparesNewSessions = 1;  // ... but only for the sessions that were there
  int searchesTree = 1;       // a sleeper's rename of a directory is checked against all that is below it
  int check = 7;
} R;

enum { IDLE, SENT, COMMITTING, DONE };
enum { J1 = 1, J2 = 2, J3 = 4 };
struct State {
  u8 broken;
  struct { u8 call, attempts, isDead, isStale, hasTurn, isHidden, isOpen, isCached, isWritten, isSeen, elections; } late;
  struct { u8 hasWriter, isOpen[2], allowed[2], inFlight[2], isKnown, next, token, serverToken, nodeToken; } runs;
  struct { u8 isAway, isTaken, hasGap, hasForgotten, isRemounted, hasNewSession; } gaps;
};

void lateUnlink(const State& state, auto out) {
  State next = state;
  auto &x = state.late;
  auto &y = next.late;
  auto go = [&] { out(next), next = state; };
  if (!x.isDead) y.isDead = 1, go();
  if (x.call == IDLE && !x.isDead && x.attempts < 3) y.call = SENT, y.attempts++, y.isStale = 0, go();
  if (x.call == SENT) {
    if ((x.isStale && R.comparesPositions) || (x.isOpen && R.needsTurn && !x.hasTurn)) {
      y.call = IDLE, y.hasTurn = 1, y.isHidden = x.isOpen && R.hides, y.isCached &= !(y.isHidden && R.recalls), go();
    } else y.call = COMMITTING, y.hasTurn = y.isCached = 0, go();
  }
  if (x.hasTurn) y.hasTurn = y.isHidden = 0, go();
  if (x.call == COMMITTING) y.call = DONE, y.isHidden = 0, next.broken |= x.isSeen ? J1 : 0, go();
  // A new leader has applied all that will ever be committed.
  if (!x.elections && x.call != COMMITTING) y.elections++, y.hasTurn = y.isHidden = 0, y.isStale = R.electionAlters, go();
  if (x.call == DONE) return;
  if (!x.hasTurn && x.call != COMMITTING) y.isOpen = !x.isOpen, y.isStale = 1, go();
  if (x.isOpen && x.isDead) y.isWritten = 1, go();
  if (x.isCached || !x.isHidden) y.isSeen |= x.isWritten, y.isCached = x.call != COMMITTING, go();
}

// Descriptor 0 is the earlier run's, and 1 the other job's.
void requeuedRun(const State& state, auto out) {
  State next = state;
  auto &x = state.runs;
  auto &y = next.runs;
  auto go = [&] { out(next), next = state; };
  if (x.next == IDLE) y.next = SENT, y.token = x.isKnown && R.renewsToken, go();
  if (x.next == SENT) y.next = DONE, y.serverToken = x.token, go();
  for (int i = 0; i < 2; i++) {
    bool asks = !x.hasWriter || R.announcesRun;
    if (!x.isOpen[i] && !(i == 0 && asks && x.next != IDLE && R.endsRuns)) {
      y.isOpen[i] = y.hasWriter = 1, y.isKnown |= i == 0 && asks, y.allowed[i] = asks ? x.token : x.nodeToken, go();
    }
    if (x.isOpen[i] && !x.inFlight[i]) {
      bool isFenced = x.nodeToken > x.allowed[i] && (i == 0 ? R.checksRun : R.checksRun == 2);
      if (isFenced) next.broken |= i == 1 ? J3 : 0, go();
      else y.allowed[i] |= x.nodeToken, y.inFlight[i] = 1 + x.nodeToken, go();
    }
    if (x.inFlight[i]) {
      bool lands = x.inFlight[i] - 1 >= x.serverToken;
      y.inFlight[i] = 0, y.nodeToken |= x.serverToken, next.broken |= lands && i == 0 && x.next == DONE ? J2 : 0, go();
    }
  }
}

void sleepingSession(const State& state, auto out) {
  State next = state;
  auto &x = state.gaps;
  auto &y = next.gaps;
  auto go = [&] { out(next), next = state; };
  if (!x.isAway && !x.isTaken) y.isAway = 1, y.hasGap = y.hasForgotten = y.isRemounted = y.hasNewSession = 0, go();
  if (x.isAway) y.isTaken = 1, go();
  if (x.isAway) y.isAway = 0, y.hasGap = !x.hasForgotten, go();
  y.isRemounted = 1, y.hasForgotten = !R.inheritsGaps, y.hasGap &= R.inheritsGaps, go();
  if (x.isAway) return;
  y.hasNewSession = 1, go();
  for (int movesTree = 0; movesTree < 2; movesTree++) {
    bool isRefused = x.hasGap && (!movesTree || R.searchesTree);
    if (x.isTaken && !isRefused) next.broken |= J2, go();
  }
  if (x.hasNewSession && x.isTaken && x.hasGap && x.isRemounted && !R.sparesNewSessions) next.broken |= J3, go();
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
#define RULE(name) if (!strncmp(argv[i], #name "=", sizeof #name)) { R.name = atoi(argv[i] + sizeof #name); continue; }
    RULE(scene) RULE(comparesPositions) RULE(needsTurn) RULE(hides) RULE(recalls) RULE(electionAlters) RULE(endsRuns) RULE(renewsToken)
    RULE(announcesRun) RULE(checksRun) RULE(inheritsGaps) RULE(sparesNewSessions) RULE(searchesTree) RULE(check)
    return printf("unknown rule %s\n", argv[i]), 2;
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](const State& y) { if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y); };
  for (visit(State{}); !open.empty();) {
    State x = open.back();
    open.pop_back();
    if (x.broken & R.check & J1) return puts("FAIL: J1 a dead caller's unlink removed a later write"), 1;
    if (x.broken & R.check & J2) return puts("FAIL: J2 the old job changed its successor's checkpoint"), 1;
    if (x.broken & R.check & J3) return puts("FAIL: J3 a job with no successor was refused"), 1;
    R.scene == 0 ? lateUnlink(x, visit) : R.scene == 1 ? requeuedRun(x, visit) : sleepingSession(x, visit);
  }
  printf("ok exhaustive, %zu states\n", seen.size());
}
