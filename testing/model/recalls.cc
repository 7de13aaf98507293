// Checks the leases on inodes: see "The rules" in journal/inode-leases.md.
//
// Two or three mounts share two directories. Each mount looks a directory up, forgets it, and renames one.
// A rename holds its kernel's locks from its request to its reply, and the mount needs those to move a
// directory in its kernel. Replies to lookups and releases are delayed at will, and the leader can change.
//
//   R1  Once a rename has returned, no kernel has that directory in an earlier place.
//   R2  While a rename is under way, some step can bring it nearer to its end.
//
// Usage: recalls [rule=value ...]
#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <string>
#include <vector>

struct Rules {
  int mounts = 2, lookups = 4, renames = 2, forgets = 1, elections = 1;
  int check = 3;         // a bit for each property
  int waits = 1;         // a rename returns only after the other holders' acknowledgements
  int checksAnswer = 1;  // a mount uses no answer that a recall, a release or a new term has overtaken
  int serials = 1;       // a release ends no grant that was asked for after it
  int awaitsClaims = 1;  // a new leader moves no directory, and ends no wait, until every mount has claimed
  int verifies = 1;      // a claim of an outdated place is recalled
  int yields = 1;        // a mount that others wait for, or are about to, begins no rename that would wait
  int holdsGrants = 1;   // no lease is granted on a directory between its rename's admission and its commit
  int ranks = 1;         // a rename waits for no mount whose own was admitted later, and for none if it had no holders
} rules;

constexpr int MOUNTS = 3, DIRECTORIES = 2, UNKNOWN = -1;
enum Lookup : char { NONE, ASKED, ANSWERED };
enum Release : char { NO_RELEASE, RELEASED, SUPERSEDED };
enum Rename : char { IDLE, ADMITTED, COMMITTED };

// A place is the number of renames that the directory has had.
struct View {
  signed char kernel = UNKNOWN;
  Release release = NO_RELEASE;
  bool isHolder = false, owes = false, hasHeard = false;  // the first two are the leader's
  auto operator<=>(const View&) const = default;
};

struct Mount {
  View of[DIRECTORIES];
  Lookup lookup = NONE;
  char sought = 0, answer = 0;
  bool isOvertaken = false, mustClaim = false;
  Rename rename = IDLE;
  char moved = 0, movedTo = 0, rank = 0;
  char awaited = 0;  // a bit for each mount whose acknowledgement its rename still needs
  auto operator<=>(const Mount&) const = default;
  void overtake(int directory) { isOvertaken |= lookup != NONE && sought == directory; }
};

struct State {
  Mount mounts[MOUNTS];
  char place[DIRECTORIES] = {}, returned[DIRECTORIES] = {};
  char lookups = 0, renames = 0, forgets = 0, elections = 0;
  auto operator<=>(const State&) const = default;

  template <class Test> bool any(int but, Test test) const {
    for (int m = 0; m < rules.mounts; m++) if (m != but && test(mounts[m])) return true;
    return false;
  }
  bool awaitsClaims() const { return rules.awaitsClaims && any(-1, [](auto& it) { return it.mustClaim; }); }
  bool isChanging(int d, int but) const { return any(but, [&](auto& it) { return it.rename == ADMITTED && it.moved == d; }); }
  bool isWanted(int m) const {
    for (int d = 0; d < DIRECTORIES; d++) if (mounts[m].of[d].owes || (mounts[m].of[d].isHolder && isChanging(d, m))) return true;
    return false;
  }
};

// The steps that finish what has begun.
void progress(const State& state, std::vector<State>& all) {
  for (int m = 0; m < rules.mounts; m++) {
    const Mount& mount = state.mounts[m];
    auto next = [&]() -> Mount& { return all.emplace_back(state).mounts[m]; };
    if (mount.lookup == ASKED && !(rules.holdsGrants && state.isChanging(mount.sought, -1))) {
      Mount& it = next();
      it.lookup = ANSWERED, it.answer = state.place[+it.sought], it.of[+it.sought].isHolder = true;
      if (it.of[+it.sought].release && !it.isOvertaken && rules.serials) it.of[+it.sought].release = SUPERSEDED;
    }
    if (mount.lookup == ANSWERED && (mount.rename == IDLE || mount.of[+mount.sought].kernel == UNKNOWN)) {
      Mount& it = next();
      if (!it.isOvertaken || !rules.checksAnswer) it.of[+it.sought].kernel = it.answer;
      it.lookup = NONE, it.sought = it.answer = 0, it.isOvertaken = false;
    }
    if (mount.mustClaim) {
      Mount& it = next();
      it.mustClaim = false, it.isOvertaken = it.lookup != NONE;
      for (int d = 0; d < DIRECTORIES; d++) {
        View& view = it.of[d];
        view.hasHeard = false;
        if (view.kernel == UNKNOWN) continue;
        view.isHolder = true;
        if (view.release) view.release = SUPERSEDED;
        view.owes |= rules.verifies && view.kernel != state.place[d];
      }
    }
    for (int d = 0; d < DIRECTORIES; d++) {
      const View& view = mount.of[d];
      if (view.release) {
        View& it = next().of[d];
        it.isHolder &= it.release == SUPERSEDED, it.release = NO_RELEASE;
      }
      if (view.owes && !view.hasHeard && !mount.mustClaim) {
        Mount& it = next();
        it.of[d].hasHeard = true, it.overtake(d);
      }
      bool mustMove = view.kernel != UNKNOWN && view.kernel != state.place[d];
      if (view.hasHeard && !mount.mustClaim && !(mustMove && mount.rename != IDLE)) {
        Mount& it = next();
        if (mustMove) it.of[d].kernel = state.place[d];
        it.of[d].hasHeard = it.of[d].owes = false, it.overtake(d);
        for (Mount& waiter : all.back().mounts) if (waiter.moved == d) waiter.awaited &= ~(1 << m);
      }
    }
    int d = mount.moved;
    if (mount.rename == ADMITTED) {
      Mount& it = next();
      it.rename = COMMITTED, it.movedTo = ++all.back().place[d];
      for (int o = 0; o < rules.mounts; o++) {
        View& other = all.back().mounts[o].of[d];
        if (o != m && other.isHolder) other.owes = true, other.hasHeard = false;
        if (o != m && other.owes) it.awaited |= 1 << o;
      }
    }
    bool isOwed = state.awaitsClaims();
    for (int o = 0; o < rules.mounts; o++)
      isOwed |= o != m && mount.awaited >> o & 1 && state.mounts[o].of[d].owes && (!rules.ranks || state.mounts[o].rank < mount.rank);
    if (mount.rename == COMMITTED && !(rules.waits && isOwed)) {
      Mount& it = next();
      all.back().returned[d] = std::max(state.returned[d], it.movedTo);
      it.of[d].kernel = it.movedTo;
      it.overtake(d), it.rename = IDLE, it.moved = it.movedTo = it.awaited = it.rank = 0;
    }
  }
}

// The steps that programs and faults choose.
void begin(const State& state, std::vector<State>& all) {
  for (int m = 0; m < rules.mounts; m++) {
    const Mount& mount = state.mounts[m];
    auto next = [&]() -> Mount& { return all.emplace_back(state).mounts[m]; };
    for (int d = 0; d < DIRECTORIES; d++) {
      bool isKnown = mount.of[d].kernel != UNKNOWN;
      if (mount.lookup == NONE && state.lookups < rules.lookups) {
        Mount& it = next();
        it.lookup = ASKED, it.sought = d, all.back().lookups++;
      }
      if (isKnown && mount.rename == IDLE && !mount.of[d].release && state.forgets < rules.forgets) {
        Mount& it = next();
        it.of[d].kernel = UNKNOWN, it.of[d].release = RELEASED, it.overtake(d), all.back().forgets++;
      }
      bool wouldWait = state.any(m, [&](auto& it) { return it.of[d].isHolder || it.of[d].owes; });
      bool isRefused = state.awaitsClaims() || (rules.yields && wouldWait && state.isWanted(m));
      if (isKnown && mount.rename == IDLE && !isRefused && state.renames < rules.renames) {
        Mount& it = next();
        it.rename = ADMITTED, it.moved = d, it.rank = ++all.back().renames * wouldWait;
      }
    }
  }
  if (state.elections < rules.elections) {
    State& it = all.emplace_back(state);
    it.elections++;
    for (int m = 0; m < rules.mounts; m++) {
      Mount& mount = it.mounts[m];
      mount.mustClaim = true;
      if (mount.rename == ADMITTED) mount.rename = IDLE, mount.moved = mount.rank = 0;
      if (mount.rename == COMMITTED) mount.awaited = (1 << MOUNTS) - 1;
      for (View& view : mount.of) view.isHolder = view.owes = false;
    }
  }
}

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {
      {"mounts", &rules.mounts},     {"lookups", &rules.lookups},           {"renames", &rules.renames},
      {"forgets", &rules.forgets},   {"elections", &rules.elections},       {"waits", &rules.waits},
      {"serials", &rules.serials},   {"checksAnswer", &rules.checksAnswer}, {"awaitsClaims", &rules.awaitsClaims},
      {"verifies", &rules.verifies}, {"yields", &rules.yields},             {"holdsGrants", &rules.holdsGrants},
      {"ranks", &rules.ranks},       {"check", &rules.check}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  std::set<State> seen{State{}};
  for (std::vector<State> open{State{}}; !open.empty();) {
    State state = open.back();
    open.pop_back();
    for (int d = 0; d < DIRECTORIES && rules.check & 1; d++)
      if (state.any(-1, [&](auto& it) { return it.of[d].kernel != UNKNOWN && it.of[d].kernel < state.returned[d]; }))
        return std::puts("FAIL with an old place in a kernel: R1"), 1;
    std::vector<State> all;
    progress(state, all);
    if (rules.check & 2 && all.empty() && state.any(-1, [](auto& it) { return it.rename != IDLE; }))
      return std::puts("FAIL with renames that wait for each other: R2"), 1;
    begin(state, all);
    for (const State& next : all)
      if (seen.insert(next).second) open.push_back(next);
  }
  std::printf("ok, %zu states\n", seen.size());
}
