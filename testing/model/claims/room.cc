// Room for flushes, on one seat of the core and one outside it. A claim is a narrow record, so the outer seat never hears of it.
// The holder therefore asks every seat for a promise of room. Each claim, flush and synchronous write takes one unit on each seat.
// Time passes in steps of one renewal, and a promise lapses after two. Servers with ample room, which keep no account, are left out.
//
//   C5  No flush is refused for want of room. So a full disk fails a write, and not only the close.
//
// That does not hold if another program fills the disk, or if a server forgets its promises in a restart.
//
// Usage: room [setting=value ...]
#include "search.h"

// Bounds.
int holders = 2, claimsEach = 2;  // Each holder has at most this many claims open.
int coreRoom = 8, outerRoom = 4;
int otherProgram = 0, restarts = 0;

// Rules. Each is in force unless it is set to 0.
int asksOuterSeats = 1;      // A claim needs the promise of a seat outside the core too.
int writesHeedPromises = 1;  // A synchronous write leaves the promised room alone.
int renewsPromises = 1;      // Before its promises lapse, a holder renews them or flushes.

constexpr int HOLDERS_MAX = 3, CORE = 0, OUTER = 1, TERM = 2;
struct Holder { u8 claims, age, promised[2]; };
struct State {
  Holder holder[HOLDERS_MAX];
  u8 used;
};
using Model = Search<State>;

int room(int seat) { return seat == CORE ? coreRoom : outerRoom; }
bool isAsked(int seat) { return seat == CORE || asksOuterSeats; }

int promised(const State& s, int seat) {
  int sum = 0;
  for (const Holder& it : s.holder) sum += it.promised[seat];
  return sum;
}

bool hasClaims(const State& s) {
  return std::any_of(s.holder, s.holder + holders, [](const Holder& it) { return it.claims; });
}

// A seat promises half of its free room at most. This replaces the holder's earlier promises.
bool promises(const State& s, int h, int claims) {
  for (int seat : {CORE, OUTER})
    if (isAsked(seat) && 2 * (promised(s, seat) - s.holder[h].promised[seat] + claims) > room(seat) - s.used) return false;
  return true;
}

void promise(Holder& it, int claims) {
  it.claims = claims, it.age = 0;
  for (int seat : {CORE, OUTER}) it.promised[seat] = isAsked(seat) ? claims : 0;
}

bool takesWrite(const State& s, bool heedsPromises) {
  for (int seat : {CORE, OUTER})
    if (s.used + (heedsPromises ? promised(s, seat) : 0) >= room(seat)) return false;
  return true;
}

const char* broken(const State& s) { return hasClaims(s) && !takesWrite(s, false) ? "C5 a flush finds no room" : nullptr; }

void steps(Model& model, const State& now) {
  if (takesWrite(now, writesHeedPromises)) model.step(0, "another node writes synchronously", [](State& s) { s.used++; });
  if (otherProgram && takesWrite(now, false)) model.step(0, "another program writes to the disks", [](State& s) { s.used++; });
  if (restarts) model.step(0, "the outer seat restarts", [](State& s) { for (Holder& it : s.holder) it.promised[OUTER] = 0; });
  bool isAnyDue = std::any_of(now.holder, now.holder + holders, [](const Holder& it) { return it.age == TERM - 1; });
  if (!renewsPromises || !isAnyDue) model.step(0, "time passes", [](State& s) {
    for (Holder& it : s.holder)
      if (it.claims && it.age < TERM && ++it.age == TERM) it.promised[CORE] = it.promised[OUTER] = 0;
  });
  for (int h = 0; h < holders; h++) {
    const Holder& it = now.holder[h];
    if (it.claims < claimsEach && promises(now, h, it.claims + 1))
      model.step(0, "holder %d gets a claim, and buffers a write", h, [&](State& s) { promise(s.holder[h], it.claims + 1); });
    if (renewsPromises && it.claims && promises(now, h, it.claims))
      model.step(0, "holder %d renews its promises", h, [&](State& s) { promise(s.holder[h], it.claims); });
    if (it.claims) model.step(0, "holder %d flushes", h, [&](State& s) {
      Holder& own = s.holder[h];
      s.used++, own.claims--;
      for (u8& left : own.promised) left -= left > 0;
      if (!own.claims) own = {};
    });
  }
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(holders), SETTING(claimsEach), SETTING(coreRoom), SETTING(outerRoom), SETTING(otherProgram),
      SETTING(restarts), SETTING(asksOuterSeats), SETTING(writesHeedPromises), SETTING(renewsPromises)});
  if (holders > HOLDERS_MAX) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return hasClaims(s) && !takesWrite(s, true); };
  return model.run();
}
