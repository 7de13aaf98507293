// A model of how one server shows that its disk has not gone back in time. See crates/protocol/src/pledge.rs.
//
//   - A promise raises the disk's position, and is told once all but one of the disk's keepers have stored that.
//   - A run whose disk is not below the service's floor asks its keepers. If all but one know nothing later, it is proved.
//     If those are only two, each must have kept running since it stored a position that an earlier run had reached itself.
//   - To change keepers, it stores the next ones, has the service raise the floor to that position, and then uses them.
//
//   P1  A disk that is proved, and says that it is intact, has every promise that was ever told.
//
// The server may restart on any disk that it has ever had, any number of times. Messages may arrive late, even from a
// run that has ended. A run may also catch up from its peers, and then has every promise again. A keeper may go back
// to any disk that it has had, too, and then loses its connections. The model takes random walks from a fixed seed.
//
// Usage: pledges [RULE=VALUE]...

#include <algorithm>
#include <bit>
#include <cstdio>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

struct Rules {
  int walks = 100000, steps = 150;
  int restores = 0;     // How often the service may be restored from an old copy, and so begin an era.
  int oldKeepers = 0;   // How many keepers may go back in time, each any number of times.
  int untold = 1;       // How many keepers may miss a pledge.
  int needsSure = 1;    // Two keepers are enough only if they have kept running.
  int ownRun = 1;       // A position that a run has only found on its disk makes no keeper sure.
  int unheard = 1;      // How many may be silent in a proof.
  int floors = 1;       // A disk below the floor is not proved.
  int awaitsFloor = 1;  // A run on such a disk, or on one that was changing keepers, raises the floor before it tells anything.
  int asksNext = 1;     // A disk that was changing keepers asks the next ones too.
  int clearsIntact = 1; // A disk says that it is intact only once its own run is proved or has caught up.
  int pledgesFound = 1; // A run tells the promises that it found on its disk only once it has pledged a position of its own.
  int eras = 1;         // A disk of an earlier era counts as below the floor.
} rules;

constexpr int SERVERS = 6, ERA = 1000;
using Position = std::pair<int, int>;  // The run and the count.
using Set = unsigned;
constexpr Set CHOICES[] = {0, 0b000111, 0b001111, 0b011100, 0b111000, 0b011110};

struct Disk {
  Position position, nextFloor;
  Set keepers = 0, next = 0;
  bool isChanging = false, isIntact = true;
  unsigned long long promises = 0;
};
struct Kept { int run = 0; std::optional<Position> highest, earlier; };
struct Pledge { int keeper, run; Position position; };

struct World {
  std::mt19937_64 random;
  // The server's memory, its disk, and every disk that it has had.
  Disk memory, disk;
  std::vector<Disk> disks{1};
  int run = 0, made = 0;
  bool awaitsFloor = false, isIntact = false;
  std::optional<Disk> found;
  std::vector<Set> asked;
  Set agreed = 0, sure = 0;
  std::map<int, Position> stored;
  std::map<int, Position> untold;
  unsigned long long told = 0;
  // The others.
  int era = 0, runs = 0, restores = 0;
  Position floor;
  Kept kept[SERVERS];
  std::vector<Kept> keptBefore[SERVERS];
  int sureSince[SERVERS] = {};
  Set oldKeepers = 0;
  std::vector<Pledge> pledges;
  std::vector<Position> floors;

  int below(size_t n) { return random() % n; }
  // Most often the last, but any will do.
  template <class T> T pick(const std::vector<T>& all) { return below(2) ? all.back() : all[below(all.size())]; }
  void raise() {
    memory.position = {run, memory.position.second + 1};
    if (rules.clearsIntact) memory.isIntact = isIntact;
  }
  void beginChange(Set next) { raise(), memory.isChanging = true, memory.next = next, memory.nextFloor = memory.position; }

  void enrol(bool isFirst) {
    run = runs = std::max(runs, era * ERA) + 1;
    bool hasOtherEra = memory.position != Position() && memory.position.first / ERA != era;
    bool isStale = (rules.floors && memory.position < floor) || (rules.eras && hasOtherEra);
    if (isFirst && memory.isIntact) found = memory, asked = {memory.keepers};
    if (isFirst && memory.isChanging && memory.nextFloor <= floor && rules.asksNext) asked.push_back(memory.next);
    if (isStale) found.reset();
    if (rules.awaitsFloor && (isStale || (isFirst && memory.isChanging))) awaitsFloor = true, memory.keepers = 0, beginChange(0);
  }
  void restart(Disk with) {
    memory = disk = with, awaitsFloor = isIntact = false, found.reset(), agreed = sure = 0, stored.clear(), untold.clear();
    enrol(true), raise();
    for (int promise = 0; promise < made; promise++) if ((with.promises & ~told) >> promise & 1) untold[promise] = memory.position;
    if (!rules.pledgesFound) told |= with.promises;
  }

  bool mayGoBack(int keeper) { return !keptBefore[keeper].empty() && std::popcount(oldKeepers | 1 << keeper) <= rules.oldKeepers; }
  void goBack(int keeper, Kept to) {
    oldKeepers |= 1 << keeper, kept[keeper] = to, sureSince[keeper] = 0;
    std::erase_if(pledges, [&](Pledge it) { return it.keeper == keeper; });
  }

  // Returns false if P1 is broken.
  bool deliver(Pledge pledge) {
    Kept& k = kept[pledge.keeper];
    if (pledge.run < k.run) return true;
    keptBefore[pledge.keeper].push_back(k);
    int& since = sureSince[pledge.keeper];
    if (!since && (pledge.position.first == pledge.run || !rules.ownRun)) since = pledge.run;
    if (pledge.run > k.run) k.earlier = k.highest, k.run = pledge.run;
    k.highest = std::max(k.highest, std::optional(pledge.position));
    if (pledge.run != run || !below(8)) return true;
    stored[pledge.keeper] = pledge.position;
    if (!found || !k.earlier) return true;
    if (*k.earlier > found->position) return found.reset(), true;
    agreed |= 1 << pledge.keeper;
    sure |= (!rules.needsSure || (since && since < run)) << pledge.keeper;
    auto isEnough = [&](Set set) { return set && std::popcount(set & ~(std::popcount(set & agreed) > 2 ? agreed : sure)) <= rules.unheard; };
    if (!std::ranges::all_of(asked, isEnough)) return true;
    bool isRight = !(told & ~memory.promises);
    isIntact = memory.isIntact = true, raise(), found.reset();
    return isRight;
  }

  void tell() {
    std::erase_if(untold, [&](auto& promise) {
      Set lackers = memory.keepers;
      for (auto [keeper, position] : stored) if (position >= promise.second) lackers &= ~(1 << keeper);
      bool isPledged = !awaitsFloor && disk.position >= promise.second && std::popcount(lackers) <= rules.untold;
      told |= (unsigned long long)isPledged << promise.first;
      return isPledged;
    });
  }

  enum { PROMISE, COMMIT, SEND, DELIVER, TELL, CATCH_UP, CHANGE, ASK_FLOOR, RAISE_FLOOR, WRITE, WHOLE_CHANGE, RESTART, GO_BACK, RESTORE, KEEPER_GOES_BACK, ALL_GO_BACK, KINDS };
  bool step(int kind) {
    switch (kind) {
      case PROMISE: if (made < 64) raise(), memory.promises |= 1ull << made, untold[made++] = memory.position; break;
      case COMMIT: disks.push_back(disk = memory); break;
      case SEND: for (int keeper = 0; keeper < SERVERS; keeper++) if (below(3)) {
        pledges.push_back({keeper, run, disk.position});
        if (below(4) && !deliver(pledges.back())) return false;
      } break;
      case DELIVER: return pledges.empty() || deliver(pick(pledges));
      case TELL: tell(); break;
      case CATCH_UP: if (!isIntact) isIntact = memory.isIntact = true, memory.promises |= told, raise(); break;
      case CHANGE: if (!memory.isChanging) beginChange(CHOICES[below(std::size(CHOICES))]); break;
      case ASK_FLOOR: if (memory.isChanging && disk.position >= memory.nextFloor) floors.push_back(memory.nextFloor); break;
      case RAISE_FLOOR: if (!floors.empty()) {
        Position raised = pick(floors);
        floor = std::max(floor, raised);
        if (memory.isChanging && memory.nextFloor == raised && below(4))
          memory.keepers = memory.next, memory.isChanging = awaitsFloor = false, raise();
      } break;
      // These only make the usual orders likely.
      case WRITE: return step(PROMISE) && step(COMMIT) && step(SEND) && step(TELL);
      case WHOLE_CHANGE: return step(CHANGE) && step(COMMIT) && step(ASK_FLOOR) && step(RAISE_FLOOR);
      case RESTART: restart(disk); break;
      case GO_BACK: restart(disks[disks.size() - 1 - below(1 + below(disks.size()))]); break;
      case KEEPER_GOES_BACK: if (int keeper = below(SERVERS); mayGoBack(keeper)) goBack(keeper, pick(keptBefore[keeper])); break;
      case ALL_GO_BACK:
        restart(disks[disks.size() - 1 - below(std::min<size_t>(3, disks.size()))]);
        for (int nth = 0; nth < rules.oldKeepers; nth++) if (int keeper = below(SERVERS); mayGoBack(keeper))
          goBack(keeper, *std::find_if(keptBefore[keeper].rbegin(), keptBefore[keeper].rend(), [&](auto& it) { return it.highest <= disk.position; }));
        return step(SEND);
      case RESTORE: if (restores++ < rules.restores) era++, runs = 0, floor = {}, enrol(false); break;
    }
    return true;
  }
};

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {{"walks", &rules.walks},       {"restores", &rules.restores},
                                          {"untold", &rules.untold},     {"unheard", &rules.unheard},
                                          {"floors", &rules.floors},     {"awaitsFloor", &rules.awaitsFloor},
                                          {"asksNext", &rules.asksNext}, {"clearsIntact", &rules.clearsIntact},
                                          {"eras", &rules.eras},         {"pledgesFound", &rules.pledgesFound},
                                          {"ownRun", &rules.ownRun},     {"oldKeepers", &rules.oldKeepers},
                                          {"needsSure", &rules.needsSure}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  for (int seed = 0; seed < rules.walks; seed++) {
    World world;
    world.random.seed(seed);
    // Each walk gives each kind of step its own weight, and faults less than the rest.
    std::vector<int> kinds;
    for (int kind = 0; kind < (rules.oldKeepers ? World::KINDS : World::KEEPER_GOES_BACK); kind++) kinds.insert(kinds.end(), 1 << world.below(kind < World::RESTART ? 5 : 3), kind);
    world.enrol(true);
    for (int step = 0; step < rules.steps; step++)
      if (!world.step(kinds[world.below(kinds.size())])) return std::printf("FAIL in walk %d, step %d: P1\n", seed, step), 1;
  }
  std::printf("ok, %d walks\n", rules.walks);
}
