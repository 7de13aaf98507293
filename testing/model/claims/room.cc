// Room for flushes, on one seat of the core and one outside it. A claim is a narrow record, so the outer seat never hears of it,
// and cannot reserve anything. It keeps a margin for flushes instead, and tells the holders when only that is left.
// Each claim, flush and synchronous write takes one unit of room on each seat.
//
//   C5  No flush is refused for want of room. So a full disk fails a write, and not only the close.
//
// That holds only while the margin is at least the claims that all holders together may have open on the seat.
//
// Usage: room [setting=value ...]
#include "search.h"

// Bounds.
int holders = 2, claimsEach = 2;  // Each holder has at most this many claims open.
int margin = 4;
int coreRoom = 16, outerRoom = 6; // The margin is part of these.

// Rules. Each is in force unless it is set to 0.
int coreReserves = 1;     // A member of the core counts open claims as used, for other claims and for synchronous writes.
int flushUsesMargin = 1;  // A flush may use the margin. Nothing else may.
int heedsOuterSeats = 1;  // A holder asks for no claim after an outer seat has said that only its margin is left.

constexpr int HOLDERS_MAX = 3;
struct Holder { u8 claims, hasHeardOfShortage; };
struct State {
  Holder holder[HOLDERS_MAX];
  u8 used;
};
using Model = Search<State>;

int openClaims(const State& s) {
  int sum = 0;
  for (const Holder& it : s.holder) sum += it.claims;
  return sum;
}

bool coreHasRoom(const State& s) { return s.used + (coreReserves ? openClaims(s) : 0) < coreRoom - margin; }
bool outerHasRoom(const State& s) { return s.used < outerRoom - margin; }

const char* broken(const State& s) {
  bool isRefused = s.used >= std::min(coreRoom, outerRoom) - (flushUsesMargin ? 0 : margin);
  return openClaims(s) && isRefused ? "C5 a flush finds no room" : nullptr;
}

void steps(Model& model, const State& now) {
  if (coreHasRoom(now) && outerHasRoom(now)) model.step(0, "another node writes synchronously", [](State& s) { s.used++; });
  for (int h = 0; h < holders; h++) {
    const Holder& it = now.holder[h];
    if (it.claims < claimsEach && coreHasRoom(now) && !(heedsOuterSeats && it.hasHeardOfShortage))
      model.step(0, "holder %d gets a claim, and buffers a write", h, [&](State& s) { s.holder[h].claims++; });
    if (it.claims) model.step(0, "holder %d flushes", h, [&](State& s) {
      s.used++, s.holder[h].claims--, s.holder[h].hasHeardOfShortage = !outerHasRoom(s);
    });
  }
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(holders), SETTING(claimsEach), SETTING(margin), SETTING(coreRoom), SETTING(outerRoom),
      SETTING(coreReserves), SETTING(flushUsesMargin), SETTING(heedsOuterSeats)});
  if (holders > HOLDERS_MAX) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return openClaims(s) && !(coreHasRoom(s) && outerHasRoom(s)); };
  return model.run();
}
