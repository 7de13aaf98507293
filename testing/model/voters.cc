// A model of the metadata service's voters: Raft, in which two disks may go back in time.
//
// If every set of voters is even, any two majorities share two voters, which outvotes one old disk. For the second, a
// voter that restarts is *unproven* until it has caught up with a leader. A set of voters is *sufficient* if every
// majority has a member in it that has forgotten nothing, even if two of its unproven members have old disks.
//
//   - An election needs the votes of a sufficient set. If that is a bare majority, the candidate asks each again.
//   - An unproven voter follows no leader until that leader has polled a sufficient set and found no later ballot.
//   - A voter whose anchor shows that its disk is old only says so. Whoever hears that allows for one more old disk.
//
//   V1  A committed entry is never replaced, and no two entries have the same ballot and index.
//   V2  A read that the leader confirms with a majority sees every entry that was committed before the read began.
//
// The model takes random walks from a fixed seed. Messages are lost, delayed and repeated. Voters that have been
// removed keep running, and learners receive the log before they vote. A disk is copied at any moment, even a
// leader's, and the copy is put back at any later moment.
//
// Usage: voters [RULE=VALUE]...

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <map>
#include <random>
#include <string>
#include <vector>

struct Rules {
  int voters = 6;        // How many nodes vote.
  int founders = 0;      // How many vote at first, if that is fewer. The first change seats the rest.
  int ballotOnce = 1;    // A voter never grants the same ballot twice, even to the same candidate.
  int neverResume = 1;   // A node that restarts is a follower, even if its disk says that it led.
  int joint = 1;         // A change of voters passes through a stage that needs majorities of both sets.
  int readMajority = 1;  // A read is confirmed by a majority. Otherwise half of the voters are enough.
  int sufficient = 1;    // An election needs a sufficient set. Otherwise any majority will do.
  int askAgain = 1;      // A bare majority counts only if each still holds the ballot after all have granted it.
  int vouch = 1;         // An unproven voter follows only a leader that has polled a sufficient set since it restarted.
  int catchUp = 1;       // It is proven only once it has that leader's log. Otherwise the poll is enough.
  int oldDisks = 2;      // How many disks go back. The same disk may go back any number of times.
  int anchors = 0;       // Half of the old disks are noticed, and their voters take no further part.
  int walks = 100'000;
} rules;

constexpr int SPARES = 2, MAX_NODES = 10, STEPS = 200;

using Set = unsigned;  // One bit for each node.
// term * MAX_NODES + candidate. As in openraft, ballots are totally ordered, and each belongs to one candidate.
using Ballot = int;

Set only(int node) { return 1u << node; }
Set first(int count) { return only(count) - 1; }

// The voters. The two sets differ only while a change is under way.
struct Membership {
  Set outgoing, incoming;

  bool isQuorum(Set nodes, bool halfIsEnough = false) const {
    auto carries = [&](Set voters) { return 2 * std::popcount(nodes & voters) + halfIsEnough > std::popcount(voters); };
    return carries(outgoing) && carries(incoming);
  }

  bool isSufficient(Set nodes, Set unproven, Set noticed) const {
    auto suffices = [&](Set voters) {
      int most = noticed ? 1 : 2;
      int silent = std::popcount(voters & ~nodes), suspects = std::min(most, std::popcount(voters & nodes & unproven));
      return silent == 0 || silent + suspects <= std::popcount(voters) / 2;
    };
    return isQuorum(nodes) && suffices(outgoing) && suffices(incoming);
  }
};

struct Entry {
  Ballot ballot;
  int value;              // Unique to the entry.
  Membership membership;  // In force as soon as the entry is in a log.
};

struct Disk {
  Ballot promised = 0;
  Ballot won = -1;  // The last ballot with which this node led.
  std::vector<Entry> log;

  auto end() const { return std::pair(log.back().ballot, log.size()); }
  Membership membership() const { return log.back().membership; }
};

enum Role { FOLLOWER, CANDIDATE, LEADER };

// What a restart erases.
struct Memory {
  Role role = FOLLOWER;
  Set votes = 0;
  std::array<size_t, MAX_NODES> acknowledged{};  // How many entries each node has said that it holds.
  size_t committed = 0;                          // Zero until an entry of this leader's own is committed.
  size_t readMustSee = 0;                        // Zero unless a read is under way.
  Set readConfirmers = 0;
  Set asked = 0;                          // Whom a candidate is asking again, or a leader is polling for.
  Set answered = 0, unproven = 0;         // Who has answered that, and which of them were unproven.
  std::array<int, MAX_NODES> askedBoot{};  // In which boot each asked the leader for the poll.
};

struct Node {
  Disk disk, copy;
  Memory memory;
  int boot = 0;
  bool proven = true;
  Ballot follows = 0;                    // The least ballot that it may follow in this boot.
  std::pair<Ballot, size_t> target = {};  // It is proven once its log ends here or later.
};

constexpr Ballot NONE = 1 << 30;

// A request for a vote, or a leader's log. A reply reaches the sender only in the boot that sent the request.
struct Message {
  Role kind;
  int sender, boot;
  Disk disk;
};

class Walk {
 public:
  const char* violation = nullptr;
  std::vector<Entry> history;  // Every entry that any leader has committed.
  int changes = 0;

  explicit Walk(std::mt19937_64& random) : random(random), nodes(rules.voters + SPARES) {
    Set founders = first(rules.founders ? rules.founders : rules.voters);
    history = {{0, 0, {founders, founders}}};
    for (Node& node : nodes) node.disk.log = node.copy.log = history;
    while (std::popcount(forgetful) < rules.oldDisks) forgetful |= only(below(rules.voters));
    for (int step = 0; step < STEPS && !violation; step++) takeStep();
  }

 private:
  std::mt19937_64& random;
  std::vector<Node> nodes;
  std::vector<Message> network;
  Set forgetful = 0;  // The nodes whose disks may go back.
  Set noticed = 0;    // The nodes that know their disks to be old.
  int calm = 1 << below(3);  // The higher, the fewer restarts.
  bool reshuffles = oneIn(2);  // Whether the voters change.
  Set reachable = ~0u;  // A partition: messages flow only within this set, or within the rest.
  int values = 0;

  int below(size_t bound) { return random() % bound; }
  bool oneIn(int odds) { return below(odds) == 0; }

  void takeStep() {
    int id = below(nodes.size());
    // Leaders act more often than other nodes, or few walks would commit anything.
    for (int tries = 2; tries > 0 && nodes[id].memory.role != LEADER; tries--) id = below(nodes.size());
    Node& node = nodes[id];
    if (noticed & only(id)) return;
    switch (below(14)) {
      case 0: if (oneIn(calm)) copyDisks(); break;
      case 1: if (oneIn(calm)) restartSome(id); break;
      case 2: if (oneIn(2)) reachable = oneIn(3) ? ~0u : random(); break;
      case 3: if (!network.empty()) deliver(network[below(network.size())], below(nodes.size())); break;
      case 4: if (node.memory.role == LEADER) read(id); break;
      case 5: case 6: node.memory.role == LEADER ? vouch(id) : askAgain(id); break;
      default: node.memory.role == LEADER ? lead(id) : campaign(id);
    }
  }

  void copyDisks() {
    for (Node& node : nodes) node.copy = oneIn(4) ? node.copy : node.disk;
  }

  // Old disks do the most harm together, and when the partition changes at the same moment.
  void restartSome(int id) {
    if (oneIn(3)) return restart(id, false);
    for (size_t other = 0; other < nodes.size(); other++) {
      if (forgetful & only(other) && !oneIn(4)) restart(other, !oneIn(8));
    }
    if (oneIn(2)) reachable = ~reachable | forgetful;
  }

  void restart(int id, bool withOldDisk) {
    Node& node = nodes[id];
    if (withOldDisk) node.disk = node.copy;
    if (withOldDisk && rules.anchors && oneIn(2)) noticed |= only(id);
    node.boot++;
    node.memory = {};
    node.proven = false;
    node.follows = rules.vouch ? NONE : 0;
    node.target = {NONE, 0};
    if (!rules.neverResume && node.disk.won == node.disk.promised) node.memory.role = LEADER;
  }

  void campaign(int id) {
    Node& node = nodes[id];
    Membership voters = node.disk.membership();
    if (!((voters.outgoing | voters.incoming) & only(id)) || oneIn(2)) return;
    node.disk.promised = (node.disk.promised / MAX_NODES + 1) * MAX_NODES + id;
    node.memory = {.role = CANDIDATE, .votes = only(id), .unproven = node.proven ? 0 : only(id)};
    broadcast(id);
    tally(id);
  }

  Set side(int id) const { return (reachable & only(id) ? reachable : ~reachable) & ~noticed; }

  // Hears from some of `whom`, and counts those whose ballot passes the test. One call need not finish the poll.
  void poll(int id, Set whom, auto counts) {
    Memory& memory = nodes[id].memory;
    for (size_t other = 0; other < nodes.size(); other++) {
      if (!(whom & side(id) & only(other)) || oneIn(8) || !counts(nodes[other].disk.promised)) continue;
      memory.answered |= only(other);
      memory.unproven |= nodes[other].proven ? 0 : only(other);
    }
  }

  // A candidate with a majority asks those who granted its ballot whether they still hold it.
  void askAgain(int id) {
    Node& node = nodes[id];
    if (node.memory.role != CANDIDATE || !node.disk.membership().isQuorum(node.memory.votes)) return;
    if (!node.memory.asked) node.memory.asked = node.memory.votes;
    poll(id, node.memory.asked, [&](Ballot ballot) { return ballot == node.disk.promised; });
    tally(id);
  }

  // A leader polls the voters on behalf of those that have restarted, and then lets them follow it.
  void vouch(int id) {
    auto& [disk, copy, memory, boot, proven, follows, target] = nodes[id];
    if (!memory.asked) {
      memory.answered = memory.unproven = 0;
      for (size_t other = 0; other < nodes.size(); other++) {
        if (!nodes[other].proven && side(id) & only(other)) memory.asked |= only(other);
        memory.askedBoot[other] = nodes[other].boot;
      }
    }
    poll(id, ~0u, [&](Ballot ballot) { return ballot <= disk.promised; });
    if (!disk.membership().isSufficient(memory.answered, memory.unproven, noticed)) return;
    for (size_t other = 0; other < nodes.size(); other++) {
      Node& node = nodes[other];
      if (!(memory.asked & only(other)) || node.boot != memory.askedBoot[other] || node.follows < disk.promised) continue;
      node.follows = disk.promised;
      node.target = disk.end();
      node.proven |= !rules.catchUp;
    }
    memory.asked = 0;
  }

  void lead(int id) {
    Node& node = nodes[id];
    Membership next = node.disk.membership();
    bool mayChange = node.memory.committed == node.disk.log.size();
    if (mayChange && next.outgoing != next.incoming) {
      next.outgoing = next.incoming;
      changes++;
    } else if (mayChange && (reshuffles || rules.founders) && oneIn(2)) {
      next.incoming = 0;
      while (std::popcount(next.incoming) < rules.voters) next.incoming |= only(below(nodes.size()));
      if (!rules.joint) next.outgoing = next.incoming;
    }
    if (mayChange || oneIn(3)) append(node, next);
    broadcast(id);
    tally(id);
  }

  void append(Node& node, Membership membership) { node.disk.log.push_back({node.disk.promised, ++values, membership}); }

  // Begins a read, or asks one more node whether it still holds this leader's ballot.
  void read(int id) {
    Memory& memory = nodes[id].memory;
    if (!memory.committed) return;
    if (!memory.readMustSee) memory.readMustSee = history.size(), memory.readConfirmers = only(id);
    for (size_t other = 0; other < nodes.size(); other++) {
      Ballot ballot = nodes[other].disk.promised;
      if (side(id) & only(other) && !oneIn(4) && ballot == nodes[id].disk.promised && ballot >= nodes[other].follows) memory.readConfirmers |= only(other);
    }
    if (nodes[id].disk.membership().isQuorum(memory.readConfirmers, !rules.readMajority)) {
      if (memory.committed < memory.readMustSee) violation = "V2 a read missed a committed entry";
      memory.readMustSee = 0;
    }
  }

  void broadcast(int id) {
    network.push_back({nodes[id].memory.role, id, nodes[id].boot, nodes[id].disk});
    for (size_t other = 0; other < nodes.size(); other++) {
      if (side(id) & only(other) && !oneIn(6)) deliver(network.back(), other);
    }
  }

  void deliver(const Message& message, int id) {
    Node &node = nodes[id], &sender = nodes[message.sender];
    Ballot ballot = message.disk.promised;
    if (id == message.sender || noticed & only(id) || ballot < node.disk.promised) return;
    bool replyArrives = sender.boot == message.boot && sender.disk.promised == ballot && !oneIn(8);
    if (message.kind == CANDIDATE) {
      if (message.disk.end() < node.disk.end() || (rules.ballotOnce && ballot == node.disk.promised)) return;
      if (replyArrives) sender.memory.votes |= only(id);
      if (replyArrives && !node.proven) sender.memory.unproven |= only(id);
    } else {
      if (ballot < node.follows) return;
      size_t count = oneIn(4) ? 1 + below(message.disk.log.size()) : message.disk.log.size();
      copyEntries(message.disk.log, count, node.disk.log);
      node.proven |= node.disk.end() >= node.target;
      // The leader keeps the highest acknowledgement, though the follower may have forgotten it since.
      if (replyArrives) sender.memory.acknowledged[id] = std::max(sender.memory.acknowledged[id], count);
    }
    node.disk.promised = ballot;
    node.memory = {};
    if (replyArrives) tally(message.sender);
  }

  void copyEntries(const std::vector<Entry>& from, size_t count, std::vector<Entry>& to) {
    for (size_t index = 0; index < count; index++) {
      if (index >= to.size() || to[index].ballot != from[index].ballot) {
        to.resize(index);
        to.push_back(from[index]);
      } else if (to[index].value != from[index].value) {
        violation = "V1 two entries have the same ballot and index";
      }
    }
  }

  bool hasWon(Membership voters, const Memory& memory) const {
    if (!rules.sufficient) return voters.isQuorum(memory.votes);
    // Any of them may have forgotten its vote since, so without asking again they all count as unproven.
    return voters.isSufficient(memory.votes, rules.askAgain ? ~0u : memory.unproven, 0) ||
           voters.isSufficient(memory.answered, memory.unproven, noticed);
  }

  // Counts a candidate's votes, or a leader's acknowledgements.
  void tally(int id) {
    auto& [disk, copy, memory, boot, proven, follows, target] = nodes[id];
    if (memory.role == CANDIDATE && hasWon(disk.membership(), memory)) {
      memory = {.role = LEADER};
      proven = true;
      follows = std::min(follows, disk.promised);
      disk.won = disk.promised;
      append(nodes[id], disk.membership());
    }
    if (memory.role != LEADER) return;
    for (size_t count = disk.log.size(); count > memory.committed; count--) {
      Set holders = only(id);
      for (size_t other = 0; other < nodes.size(); other++) holders |= memory.acknowledged[other] >= count ? only(other) : 0;
      if (disk.log[count - 1].ballot == disk.promised && disk.membership().isQuorum(holders)) commit(nodes[id], count);
    }
  }

  void commit(Node& leader, size_t count) {
    leader.memory.committed = count;
    for (size_t index = 0; index < count; index++) {
      if (index == history.size()) history.push_back(leader.disk.log[index]);
      if (history[index].value != leader.disk.log[index].value) violation = "V1 a committed entry was replaced";
    }
  }
};

int main(int count, char** arguments) {
  std::map<std::string, int*> names = {
      {"voters", &rules.voters},     {"founders", &rules.founders}, {"ballotOnce", &rules.ballotOnce},
      {"joint", &rules.joint},       {"oldDisks", &rules.oldDisks}, {"neverResume", &rules.neverResume},
      {"walks", &rules.walks},       {"readMajority", &rules.readMajority},
      {"vouch", &rules.vouch},       {"sufficient", &rules.sufficient},
      {"catchUp", &rules.catchUp},   {"askAgain", &rules.askAgain},
      {"anchors", &rules.anchors}};
  for (std::string setting : std::vector<std::string>(arguments + 1, arguments + count)) {
    size_t equals = setting.find('=');
    *names.at(setting.substr(0, equals)) = std::stoi(setting.substr(equals + 1));
  }
  std::mt19937_64 random;
  long commits = 0, changes = 0;
  for (int number = 1; number <= rules.walks; number++) {
    Walk walk(random);
    if (walk.violation) return std::printf("FAIL in walk %d: %s\n", number, walk.violation), 1;
    commits += walk.history.size() - 1;
    changes += walk.changes;
  }
  std::printf("ok: %d walks, %ld commits, %ld changes of voters\n", rules.walks, commits, changes);
}
