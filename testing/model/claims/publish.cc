// A file gets a new name, by its own rename or by its directory's, while its writer's claim is being closed. The claim has one byte
// with a write, and one with none. The release of the second goes member by member, and one member may lose its disk.
// The writer may die at any step, and a truncate that cuts nothing off may make the file's size known again.
//
//   C4  Once a rename has succeeded, the write is stored, and no read of the file can give EIO.
//
// Usage: publish [setting=value ...]
#include "search.h"

int k = 2, m = 2;

// Rules. Each is in force unless it is set to 0.
int needsCompleteRelease = 1;  // A publisher counts a release only if a write quorum has it, or a member has its mark.
int searchesBelow = 1;         // The service refuses a directory's rename as it would that of a file below it.
int marksUnreported = 1;       // It remembers a writer that has ended with no report. With 0 it goes by whether it knows the size.

enum Writer : u8 { LIVE, REPORTED, DEAD, LAPSED };
struct State {
  u8 writer, isFlushed;
  u8 holders, markers;  // The members that have the release, and its mark.
  u8 isComplete, isWiped;
  u8 isSizeKnown, isPublished;
};
using Model = Search<State>;

int seats() { return k + m; }

const char* broken(const State& s) {
  if (s.isPublished && !s.isFlushed) return "C4 a rename succeeds without a returned write";
  bool mayBeMissed = seats() - std::popcount(s.holders) > m;  // A read hears m + 1 members.
  return s.isPublished && mayBeMissed ? "C4 a published file can give EIO" : nullptr;
}

void writerSteps(Model& model, const State& now) {
  model.step(0, "the write is flushed", [](State& s) { s.isFlushed = 1; });
  for (int i = 0; i < seats(); i++) model.step(0, "member %d stores the release", i, [&](State& s) { s.holders |= bit(i); });
  if (now.isFlushed && now.isComplete) model.step(0, "the writer reports its size", [](State& s) { s.writer = REPORTED, s.isSizeKnown = 1; });
  model.step(0, "the writer dies", [](State& s) { s.writer = DEAD; });
}

void memberSteps(Model& model, const State& now) {
  if (std::popcount(now.holders) > k) model.step(0, "the release is complete", [](State& s) { s.isComplete = 1; });
  if (std::popcount(now.holders) >= k) model.step(0, "a settler fills the release in", [](State& s) { s.holders = span(0, seats()); });
  for (int i = 0; i < seats(); i++) {
    if (now.isComplete && has(now.holders, i)) model.step(0, "member %d gets the mark", i, [&](State& s) { s.markers |= bit(i); });
    if (!now.isWiped) model.step(0, "member %d loses its disk", i, [&](State& s) { s.holders &= ~bit(i), s.markers &= ~bit(i), s.isWiped = 1; });
  }
}

void renameSteps(Model& model, const State& now) {
  bool isRefused = now.writer == LAPSED ? marksUnreported || !now.isSizeKnown : now.writer != REPORTED;
  auto publish = [](State& s) { s.isPublished = 1; };
  if (!isRefused) model.step(0, "the service renames the file at once", publish);
  if (!isRefused || !searchesBelow) model.step(0, "the service renames the directory at once", publish);
  for (unsigned heard = 0; heard < 1u << seats() && now.isFlushed; heard++) {
    int sightings = std::popcount(heard & now.holders);
    bool isReleased = needsCompleteRelease ? sightings > k || heard & now.markers : sightings > 0;
    if (std::popcount(heard) > m && isReleased) model.step(0, "the mover hears the members in the mask %#x, and renames", heard, publish);
  }
}

void steps(Model& model, const State& now) {
  if (now.writer == LIVE) writerSteps(model, now);
  if (now.writer == DEAD) model.step(0, "the writer's lease lapses", [](State& s) { s.writer = LAPSED; });
  if (now.writer == LAPSED) model.step(0, "a truncate makes the size known", [](State& s) { s.isSizeKnown = 1; });
  memberSteps(model, now);
  renameSteps(model, now);
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(k), SETTING(m), SETTING(needsCompleteRelease), SETTING(searchesBelow), SETTING(marksUnreported)});
  if (seats() > 6) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return s.isPublished && s.writer == LAPSED && s.isWiped; };
  return model.run();
}
