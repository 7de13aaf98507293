// One node's read cache of one byte, beside writers on that node and on others, and a truncate above a failed write.
// It takes the lease on the inode from names.cc: a change is committed only once the holder has dropped the inode or has no term.
//
//   R  A read gives a value that the byte had at some time during the read.
#include "explore.h"

int dropsAtRecall = 1;   // The bytes go with the inode's lease,
int dropsAtOwnOpen = 1;  // and when this node opens the file for writing, which recalls nothing.
int needsTerm = 1;       // Only under a term does a read ask nobody.
int samePlace = 1;       // It then checks that the lease is the one under which its bytes were fetched.
int comparesHeaders = 1; // With no term it compares the servers' headers with those of the bytes, unless it began the fetch itself.
int onlyFinal = 1;       // Bytes from before the last truncate are not kept.

enum { NOBODY, OTHER, OWN };
enum { NONE, RUNNING, DONE };
struct State {
  u8 value;     // Each write raises it, so it also stands for the record's version.
  u8 writer, isSizeUnknown, mayLand, isBelowCut;
  u8 granted, recalled, hasInode, hasTerm;
  u8 place, places;  // The current CachedFile, or 0, and how many there have been.
  u8 fetch, fetchPlace, fetched;
  u8 isReading, isNew, least, isStale;
};

void successors(const State& x, auto visit) {
  auto step = [&](bool isPossible, auto change) { if (isPossible) { State y = x; change(y); visit(y); } };
  bool isClosed = !x.writer && !x.isSizeUnknown, mayCommit = !x.granted && !(x.recalled && x.hasTerm);

  // The service and the writers.
  step(isClosed && !x.recalled, [](State& y) { y.granted = y.hasInode = 1; });
  step(x.granted, [](State& y) { y.granted = 0, y.recalled = 1; });
  step(x.recalled, [](State& y) { y.recalled = y.hasInode = 0; if (dropsAtRecall) y.place = 0; });
  step(!x.recalled, [](State& y) { y.hasTerm = 1; });
  step(x.hasTerm, [](State& y) { y.hasTerm = 0; });
  step(!x.writer && mayCommit, [](State& y) { y.writer = OTHER; });
  step(!x.writer && !x.recalled, [](State& y) { y.writer = OWN; if (dropsAtOwnOpen) y.place = 0; });
  step(x.writer && x.value < 3, [](State& y) { y.value++, y.isBelowCut = y.mayLand = 0; });
  step(x.writer, [](State& y) { y.writer = NOBODY; });
  // A writer that ends with a failed write makes no report. A truncate that keeps the byte makes the size known again.
  step(x.writer == OTHER, [](State& y) { y.writer = NOBODY, y.isSizeUnknown = y.mayLand = 1; });
  step(!x.writer && mayCommit, [](State& y) { y.isSizeUnknown = 0, y.isBelowCut = 1; });
  step(x.mayLand && x.value < 3, [](State& y) { y.value++, y.mayLand = 0; });

  // The cache. A fetch may be begun ahead of any read, and may outlive its place.
  bool isUsable = x.hasInode && x.writer != OWN, isListed = x.fetch && x.fetchPlace == x.place;
  step(isUsable && !x.place && x.places < 3, [](State& y) { y.place = ++y.places; });
  auto begin = [](State& y) { y.fetch = RUNNING, y.fetchPlace = y.place; };
  bool mayTake = isUsable && x.place && !x.isReading;
  step(mayTake && !isListed, begin);
  step(mayTake && !isListed, [&](State& y) { begin(y), y.isReading = y.isNew = 1, y.least = y.value; });
  step(mayTake && isListed, [](State& y) { y.isReading = 1, y.isNew = 0, y.least = y.value; });
  step(x.fetch == RUNNING, [](State& y) {
    if (y.isBelowCut && onlyFinal) y.fetch = NONE, y.isReading = 0;
    else y.fetch = DONE, y.fetched = y.value;
  });
  step(x.isReading && x.fetch == DONE, [&](State& y) {
    bool isTaken = isUsable && (x.hasTerm || !needsTerm)
      ? x.place == x.fetchPlace || !samePlace
      : x.isNew || x.fetched == x.value || !comparesHeaders;
    y.isReading = 0, y.isStale = isTaken && x.fetched < x.least;
  });
}

int main(int argc, char** argv) {
  return explore<State>(
    argc, argv,
    {{"dropsAtRecall", &dropsAtRecall}, {"dropsAtOwnOpen", &dropsAtOwnOpen}, {"needsTerm", &needsTerm}, {"samePlace", &samePlace},
     {"comparesHeaders", &comparesHeaders}, {"onlyFinal", &onlyFinal}},
    [](const State& x, auto visit) { successors(x, visit); },
    [](const State& x) { return x.isStale ? "R" : nullptr; });
}
