// A flush that is sent twice, member by member: in its claim's epoch, and again in the next one, where a settler may drop the
// first attempt. A rival has written the byte since, at the lowest version that it may draw above the claim.
//
//   C1  Once the flush is complete, k members keep it.
//   C3  It lies beneath the rival.
//   C4  If the holder dies, the first attempt can be decoded or ruled out, with one member silent and all others restarted.
//       Otherwise it would block stat, and so the rerun.
//   C6  A live holder can always complete the flush.
//
// Usage: retries [setting=value ...]
#include "search.h"

int k = 3, m = 2;

// Rules. Each is in force unless it is set to 0.
int drawsAfresh = 1;       // Each attempt has a version of its own.
int staysInBand = 1;       // It has the claim's counter, and differs in the writer's low bits. With 0 it takes the next counter.
int usesPresentEpoch = 1;  // The header names the group's present epoch, though the version keeps the claim's.
int isTentative = 1;       // A flush is held tentatively, or staged where the code takes no offers. With 0 it is firm at once.

constexpr int SEATS_MAX = 6;
enum Holding : u8 { NOTHING, STAGED, TENTATIVE, FIRM };
enum Actor { HOLDER, OTHERS };

struct Member {
  u8 epoch, hasAcked;
  u8 holding[2];  // By slot: see slotOf().
  auto operator<=>(const Member&) const = default;
};
struct State {
  Member member[SEATS_MAX];
  u8 attempt, isSecondRound, isComplete, isDropped;
};
using Model = Search<State>;
using Version = std::pair<int, int>;  // The counter and the writer. The claim is {0, 0}.

int seats() { return k + m; }
int slotOf(int attempt) { return drawsAfresh ? attempt : 0; }
Version versionOf(int attempt) { return staysInBand ? Version{0, 1 + slotOf(attempt)} : Version{1 + slotOf(attempt), 0}; }
constexpr Version RIVAL = {1, 100};

int count(const State& s, auto isCounted) { return std::count_if(s.member, s.member + seats(), isCounted); }

// All members count as restarted, so it takes m + 1 against the record. One tentative holder may be among them.
bool isFirstAttemptDecidable(const State& s, int silent) {
  int sources = 0, lackers = 0, tentative = 0;
  for (int i = 0; i < seats(); i++) {
    u8 holding = s.member[i].holding[0];
    if (i != silent) sources += holding != NOTHING, lackers += holding <= STAGED, tentative |= holding == TENTATIVE;
  }
  return sources >= k || lackers + tentative > m || lackers == seats() - 1;
}

const char* broken(const State& s) {
  int keepers = count(s, [&](const Member& it) { return it.holding[slotOf(s.attempt)] >= TENTATIVE; });
  if (s.isComplete && keepers < k) return "C1 a settler has dropped a synced flush";
  if (s.isComplete && versionOf(s.attempt) > RIVAL) return "C3 a flush lies above a later write";
  for (int silent = 0; silent < seats() && !s.attempt && !s.isDropped; silent++)
    if (!isFirstAttemptDecidable(s, silent)) return "C4 a dead holder's flush can be neither decoded nor ruled out";
  return nullptr;
}

void clearAcks(State& s) { for (Member& it : s.member) it.hasAcked = 0; }

void holderSteps(Model& model, const State& now) {
  Holding first = !isTentative ? FIRM : k > m && m > 1 ? TENTATIVE : STAGED;
  for (int i = 0; i < seats(); i++)
    if (!now.member[i].hasAcked && now.member[i].epoch == (usesPresentEpoch ? now.attempt : 0))
      model.step(HOLDER, "a member takes attempt %d", now.attempt, [&](State& s) {
        s.member[i].holding[slotOf(now.attempt)] = now.isSecondRound ? FIRM : first, s.member[i].hasAcked = 1;
      });
  int acks = count(now, [](const Member& it) { return it.hasAcked; });
  if (acks > k + 1 && first == TENTATIVE) model.step(HOLDER, "the flush is complete at once", [](State& s) { s.isComplete = 1; });
  if (acks > k) model.step(HOLDER, "a round has a quorum", [&](State& s) {
    if (s.isSecondRound || first == FIRM) s.isComplete = 1; else s.isSecondRound = 1, clearAcks(s);
  });
  if (!now.attempt && count(now, [](const Member& it) { return it.epoch; }))
    model.step(HOLDER, "the holder hears of the new epoch, and tries again", [](State& s) { s.attempt = 1, s.isSecondRound = 0, clearAcks(s); });
}

void steps(Model& model, const State& now) {
  if (!now.isComplete) holderSteps(model, now);
  if (!now.isDropped && count(now, [](const Member& it) { return it.epoch && it.holding[0] <= STAGED; }) >= m)
    model.step(OTHERS, "the settler decides to drop the first attempt", [](State& s) { s.isDropped = 1; });
  for (int i = 0; i < seats(); i++) {
    // The holder tells a member that is behind of the new epoch.
    if (!now.member[i].epoch)
      model.step(now.attempt ? HOLDER : OTHERS, "a member enters the new epoch", [&](State& s) { s.member[i].epoch = 1; });
    else if (now.isDropped) model.step(OTHERS, "a member obeys the settler", [&](State& s) { s.member[i].holding[0] = NOTHING; });
  }
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(k), SETTING(m), SETTING(drawsAfresh), SETTING(staysInBand), SETTING(usesPresentEpoch), SETTING(isTentative)});
  if (seats() > SEATS_MAX) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return s.isComplete && s.isDropped; };
  model.normalize = [](State& s) { std::sort(s.member, s.member + seats()); };
  model.goals = {{"C6 a live holder cannot complete its flush", bit(HOLDER), [](const State& s) { return s.isComplete; }}};
  return model.run();
}
