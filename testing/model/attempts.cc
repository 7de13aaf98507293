// One read of several attempts, beside a write, a cut above it and a write above that (`Resolver` in protocol/src/resolve.rs).
// Members answer at different moments. Any attempt may also fail for a byte that is not modelled. All members have caught up.
//   A1  The read returns nothing older than what had returned when it began.
//   A2  It never waits for a write that began after its first quorum had answered, unless that quorum knew a cut above it.
// Usage: attempts [rule=value ...]
#include <algorithm>
#include "explore.h"

int k = 2, m = 2, hasNewer = 1;
int passesOver = 1;   // an undecided record is passed over,
int heedsNamed = 1;   // ... unless the first look named it,
int heedsCuts = 1;    // ... or knew a cut above it
int needsQuorum = 1;  // only a read quorum makes a first look

enum { OLDER = 1, CUT, NEWER };  // in the order of their versions
enum { LACKS, HOLDS, MARKED };
struct Member {
  u8 has[NEWER + 1], hasAnswered;
  auto operator<=>(const Member&) const = default;
};
struct State {
  Member s[6];
  u8 acks[NEWER + 1];
  u8 isReading, due;                                  // due: the highest that had returned by then
  struct { u8 answers, holders[NEWER + 1], marks; } attempt;
  u8 hasLooked, named, later;                         // the first look: what it named, and what had not begun
  u8 isStale, isStarved;
};

void endAttempt(State& y) {
  y.attempt = {};
  for (auto& member : y.s) member.hasAnswered = 0;
}

void judge(State& y) {
  for (int r = NEWER; r >= 0; r--) {
    int holders = y.attempt.holders[r];
    if (r == 0 || (r == CUT ? holders > 0 : holders > k || y.attempt.marks >> r & 1)) return void(y.isStale = r < y.due);
    if (r == CUT || y.attempt.answers - holders >= m) continue;
    bool isCovered = r < CUT && y.named >> CUT & 1;
    if (y.hasLooked && passesOver && !(heedsNamed && y.named >> r & 1) && !(heedsCuts && isCovered)) continue;
    return void(y.isStarved = y.later >> r & 1 && !isCovered);
  }
}

int main(int argc, char** argv) {
  auto successors = [](const State& x, auto out) {
    State y = x;
    auto go = [&] { std::sort(y.s, y.s + k + m), out(y), y = x; };
    if (!x.isReading) {
      for (int r = OLDER; r <= NEWER; r++) if (x.acks[r] > k) y.due = r;
      y.isReading = 1, go();
    }
    for (int i = 0; i < k + m; i++) {
      auto& has = x.s[i].has;
      for (int r = OLDER; r <= NEWER; r++) {
        if (has[r] == MARKED || has[NEWER] == MARKED || (r == OLDER && has[CUT]) || (r == NEWER && !hasNewer)) continue;
        if (has[r] == LACKS) y.s[i].has[r] = HOLDS, y.acks[r] = std::min(x.acks[r] + 1, k + 1);
        else if (r != CUT && x.acks[r] > k) y.s[i].has[r] = MARKED;
        if (y.s[i].has[CUT] || y.s[i].has[NEWER] == MARKED) y.s[i].has[OLDER] = LACKS;
        go();
      }
      if (!x.isReading || x.s[i].hasAnswered) continue;
      for (int r = OLDER; r <= NEWER; r++) y.attempt.holders[r] += has[r] != LACKS, y.attempt.marks |= (has[r] == MARKED) << r;
      y.s[i].hasAnswered = 1, y.attempt.answers++, go();
    }
    if (x.attempt.answers > m) judge(y), endAttempt(y), go();
    if (!x.hasLooked && x.attempt.answers > (needsQuorum ? m : 0)) {
      for (int r = OLDER; r <= NEWER; r++) y.named |= (x.attempt.holders[r] > 0) << r, y.later |= !x.acks[r] << r;
      y.hasLooked = 1, endAttempt(y), go();
    }
  };
  auto fault = [](const State& x) {
    return x.isStale ? "A1 a read missed a write that had returned" : x.isStarved ? "A2 a read waits for a later write" : nullptr;
  };
  return explore<State>(argc, argv, {{"k", &k}, {"m", &m}, {"hasNewer", &hasNewer}, {"passesOver", &passesOver}, {"heedsNamed", &heedsNamed},
                                     {"heedsCuts", &heedsCuts}, {"needsQuorum", &needsQuorum}}, successors, fault);
}
