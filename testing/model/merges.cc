// A merge at a floor, which repeats a byte that it has not changed (data/src/merge.rs), beside one write of that byte.
// The write begins below the floor, and may start again above it. It may also have failed, and be left with former members.
// The merge's read is taken to be right, and sees just the complete records. No member restarts.
//   M1  A merge never hides a complete write that it has not read.
// Usage: merges [rule=value ...]
#include "explore.h"

int k = 2, m = 2;
int floorOnAll = 1;     // a merge lays its floor on every member, and not just on one
int floorRefuses = 1;   // a member takes no write below a floor
int needsMarks = 1;     // each record that a member knows below the floor has a mark on one of them
int readsLast = 1;      // the merge reads only after that
int keepsVersion = 1;   // it writes at the floor's version, even if it hears of a higher one
int needsNoFormer = 1;  // it is not made while the group has a former member, from which a settler could fill a write in

enum { LOW, MERGE, HIGH, RAISED_MERGE };  // in the order of their versions
struct State {
  u8 holders[4], marks, floors;  // sets of members
  u8 hasFormers, isKnown, isMarked, isChecked, hasRead, hasReadWrite;
};
int count(int set) { return __builtin_popcount(set); }

int main(int argc, char** argv) {
  auto successors = [](const State& x, auto out) {
    State y = x;
    auto go = [&] { out(y), y = x; };
    if (!x.floors && !x.holders[LOW]) y.hasFormers = 1, go();
    for (int bit = 1; bit < 1 << (k + m); bit <<= 1) {
      if (!(x.floors & bit && floorRefuses)) y.holders[LOW] |= bit, go();
      // A settler's fill passes a floor, and takes k fragments.
      if (x.hasFormers || count(x.holders[LOW]) >= k) y.holders[LOW] |= bit, go();
      if (count(x.holders[LOW]) > k) y.marks |= bit & x.holders[LOW], go();
      if (x.floors) y.holders[HIGH] |= bit, go();
      if (!(x.floors & bit) && !x.isChecked && !(x.hasFormers && needsNoFormer))
        y.floors |= bit, y.isKnown |= !!(x.holders[LOW] & bit), y.isMarked |= !!(x.marks & bit), go();
      if (x.isChecked && x.hasRead) y.holders[MERGE] |= bit, go();
      if (x.isChecked && x.hasRead && x.holders[HIGH] && !keepsVersion) y.holders[RAISED_MERGE] |= bit, go();
    }
    if (count(x.floors) >= (floorOnAll ? k + m : 1) && (!x.isKnown || x.isMarked || !needsMarks)) y.isChecked = 1, go();
    if (!x.hasRead && (x.isChecked || !readsLast)) y.hasRead = 1, y.hasReadWrite = count(x.holders[LOW]) > k || count(x.holders[HIGH]) > k, go();
  };
  auto fault = [](const State& x) -> const char* {
    int highest = -1, isWritten = count(x.holders[LOW]) > k || count(x.holders[HIGH]) > k;
    for (int version = LOW; version <= RAISED_MERGE; version++) if (count(x.holders[version]) > k) highest = version;
    return isWritten && !x.hasReadWrite && (highest == MERGE || highest == RAISED_MERGE) ? "M1 a merge hid a write" : nullptr;
  };
  return explore<State>(argc, argv, {{"k", &k}, {"m", &m}, {"floorOnAll", &floorOnAll}, {"floorRefuses", &floorRefuses}, {"needsMarks", &needsMarks},
                                     {"readsLast", &readsLast}, {"keepsVersion", &keepsVersion}, {"needsNoFormer", &needsNoFormer}}, successors, fault);
}
