// A model of read leases: one group, one byte, one reader that caches it, and one change to it.
//
// The claim: a reader that did not see the change has leases from m members that lack it. Those members store the
// change only once they have recalled the lease or it has run out, so it cannot reach k + 1 members while the reader uses its
// cache. A one-round write needs k + 2 members, or k + 1 and a confirmation, so that covers it too.
// `Rules` lists what else the claim needs.
//
//   L1  The reader never answers from its cache once the change is complete.
//
// The change is a record, or a truncate. A record may come from its writer or from a settler at any time, and a
// settler may drop it while it is incomplete. A server may restart, perhaps on an old disk that still has the dropped
// record. The server in seat 0 may be replaced, and lives on in the old epoch. The reader's clock may lose a tick.
// Every interleaving is checked. Whether an ordinary read is right is the business of model.cc, and is assumed here.
//
// Usage: leases [RULE=VALUE]...

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <string>
#include <unordered_set>

struct Rules {
  int k = 2, m = 2;
  int truncate = 0;       // The change is a truncate, which members also pass on to each other.
  int restarts = 0;       // One server may restart.
  int replacements = 0;   // The server in seat 0 may be replaced.
  int streams = 1;        // How many holder ids the reader uses, one after the other.
  int answers = 1;        // The reader may acknowledge recalls. Without this it is silent, and there are far fewer states.
  int recall = 1;         // A member waits for its recall to be acknowledged before it stores a change.
  int recallKnown = 1;    // It does so for a truncate even if a peer has told it of that truncate.
  int denyChanging = 1;   // From the recall until the change is stored, it grants no lease.
  int dropAsked = 1;      // A recall also drops the bytes that are on their way.
  int lookupExtends = 1;  // A lookup gives a session that stands a whole term again.
  int allGrant = 1;       // A member that grants no lease gives no answer.
  int fromQuestion = 1;   // The reader counts the term from its first question, not from the last answer.
  int margin = 1;         // A member keeps a lease for this many ticks more than the reader does.
  int startWait = 2;      // After a start a server takes no change (1), and reports no record either (2), for a term.
  int fenceWait = 1;      // A replacement takes no change for a term after its fence lifts.
  int dropFirst = 1;      // The reader drops its bytes, fetched or on their way, before it releases a holder id.
  int releaseById = 1;    // A release ends only the leases of the holder id that it names.
} rules;

constexpr int TERM = 1, SPARE = 4;

// Times are the ticks that remain, so that there are few states.
struct Server {
  uint8_t has, acked, oldDiskHas, leftOldEpoch, votedInOldEpoch, lease[2], takesNothing, saysNothing;
  uint8_t changing;  // It has recalled the lease, and has yet to store the change.
};
struct State {
  Server servers[SPARE + 1];
  uint8_t complete, restarted, replaced, unfenced, tickLost;
  uint8_t asking, cached, epoch, heard, lackers, term;  // The reader. `heard` and `lackers` are sets of servers.
  uint8_t holder;                                       // Lower ids have been released.
};

int n() { return rules.k + rules.m; }
int readQuorum() { return rules.m + (rules.k > 1); }
int serverTerm() { return TERM + rules.margin; }
bool isMember(int server, int epoch) { return server == SPARE ? epoch == 1 : server < n() && (server > 0 || epoch == 0); }

// Anyone may count the holders of a record. A truncate is complete once k + 1 members have acknowledged it.
bool votes(const Server& it) { return rules.truncate ? it.acked : it.has && !it.saysNothing; }

// Only answers from one epoch count together.
void noteCompletion(State& s) {
  for (int epoch : {0, 1}) {
    int count = 0;
    for (int i = 0; i <= SPARE; i++) {
      const Server& server = s.servers[i];
      bool isInEpoch = i == SPARE || server.leftOldEpoch == epoch;
      count += isMember(i, epoch) && (isInEpoch ? votes(server) : epoch == 0 && server.votedInOldEpoch);
    }
    s.complete |= count > rules.k;
  }
}

// As in model.cc, a replacement's "I lack it" counts only once it has heard the same, in the new epoch, from its
// predecessor or from m members.
bool spareIsWitness(const State& s) {
  auto lacked = [&](int i) { return s.servers[i].leftOldEpoch && !s.servers[i].votedInOldEpoch; };
  int lackers = 0;
  for (int i = 1; i < n(); i++) lackers += lacked(i);
  return !s.complete && (lacked(0) || lackers >= rules.m);
}

void tick(State& s, bool readerToo) {
  auto count = [](uint8_t& ticks) { ticks -= ticks > 0; };
  for (Server& it : s.servers) count(it.lease[0]), count(it.lease[1]), count(it.takesNothing), count(it.saysNothing);
  if (readerToo) count(s.term); else s.tickLost = 1;
}

template <class Step> void serverSteps(const State& now, int i, Step step) {
  const Server& server = now.servers[i];
  bool isLeased = rules.recall && (server.lease[0] || server.lease[1]) && (rules.recallKnown || !server.has);
  if ((!isLeased || server.changing) && !server.takesNothing && (i != SPARE || now.unfenced))
    step([&](State& s) { s.servers[i].has = 1, s.servers[i].acked = rules.truncate, s.servers[i].changing = 0; });
  // The lease itself outlasts a recall, because it covers other bytes too. To save states, members recall one at a time.
  if (isLeased && rules.answers && std::ranges::none_of(now.servers, &Server::changing)) step([&](State& s) {
    if (s.cached || rules.dropAsked) s.asking = s.cached = s.heard = s.lackers = s.epoch = s.term = 0;
    s.servers[i].changing = 1;
  });
  if (server.changing) step([&](State& s) { s.servers[i].changing = 0; });  // The change's connection closes.
  if (rules.truncate) step([&](State& s) { s.servers[i].has = 1; });
  // A settler drops only a record that earlier epochs can no longer complete.
  if (!rules.truncate && server.has && !now.complete) step([&](State& s) {
    s.servers[i].has = s.servers[i].votedInOldEpoch = 0;
    s.servers[i].oldDiskHas = rules.restarts && !s.restarted;
  });
  if (rules.restarts && !now.restarted)
    for (bool onOldDisk : {false, true}) step([&](State& s) {
      Server& it = s.servers[i];
      it.has |= onOldDisk && it.oldDiskHas;
      it.lease[0] = it.lease[1] = it.changing = 0;
      it.takesNothing = std::max<int>(it.takesNothing, rules.startWait >= 1 ? serverTerm() : 0);
      it.saysNothing = rules.startWait >= 2 ? serverTerm() : 0;
      s.restarted = 1;
      for (Server& other : s.servers) other.oldDiskHas = 0;
    });
  if (now.replaced && i != SPARE && !server.leftOldEpoch) step([&](State& s) {
    Server& it = s.servers[i];
    it.leftOldEpoch = 1, it.votedInOldEpoch = votes(it), it.acked = 0;
  });

  // A release may arrive at any later time, and more than once.
  for (int id = 0; id < now.holder; id++) step([&](State& s) {
    s.servers[i].lease[id] = 0;
    if (!rules.releaseById) s.servers[i].lease[1] = 0;
  });

  bool isInEpoch = isMember(i, now.epoch) && (i == SPARE || server.leftOldEpoch == now.epoch);
  bool showsTruncate = rules.truncate && server.has;  // The reader then has no old bytes to keep.
  if (now.asking && isInEpoch && !server.saysNothing && !showsTruncate && !(now.heard >> i & 1))
    for (int grants = rules.allGrant; grants <= !(server.changing && rules.denyChanging); grants++) step([&](State& s) {
      s.heard |= 1 << i;
      if (!server.has && (i != SPARE || spareIsWitness(s))) s.lackers |= 1 << i;
      if (grants && (rules.lookupExtends || !server.lease[s.holder])) s.servers[i].lease[s.holder] = serverTerm();
    });
}

template <class Step> void readerSteps(const State& now, Step step) {
  if (!now.asking && !now.cached && now.holder < rules.streams)
    for (int epoch = 0; epoch <= now.replaced; epoch++)
      step([&](State& s) { s.asking = 1, s.epoch = epoch, s.term = TERM; });
  bool isAbsent = std::popcount(now.lackers) >= rules.m;
  if (now.asking && std::popcount(now.heard) >= readQuorum() && isAbsent) step([&](State& s) {
    s.cached = 1, s.asking = s.heard = s.lackers = s.epoch = 0;
    if (!rules.fromQuestion) s.term = TERM;
  });
  if ((now.asking || now.cached) && now.holder + 1 < rules.streams) step([&](State& s) {
    s.holder++;
    if (rules.dropFirst) s.asking = s.cached = s.heard = s.lackers = s.epoch = s.term = 0;
  });
}

template <class Step> void steps(const State& now, Step step) {
  for (int i = 0; i <= SPARE; i++)
    if (isMember(i, 0) || isMember(i, now.replaced)) serverSteps(now, i, step);
  readerSteps(now, step);
  step([](State& s) { tick(s, true); });
  if (!now.tickLost) step([](State& s) { tick(s, false); });
  if (rules.replacements) step([](State& s) { s.replaced = 1; });
  int left = 0;
  for (const Server& server : now.servers) left += server.leftOldEpoch;
  if (!now.unfenced && left > n() - readQuorum()) step([](State& s) {
    s.unfenced = 1;
    if (rules.fenceWait) s.servers[SPARE].takesNothing = serverTerm();
  });
}

int main(int count, char** arguments) {
#define RULE(name) {#name, &rules.name}
  std::map<std::string, int*> names = {RULE(k), RULE(m), RULE(truncate), RULE(restarts), RULE(replacements),
      RULE(streams), RULE(answers), RULE(recall), RULE(recallKnown), RULE(denyChanging), RULE(dropAsked), RULE(lookupExtends),
      RULE(allGrant), RULE(fromQuestion), RULE(margin),
      RULE(startWait), RULE(fenceWait), RULE(dropFirst), RULE(releaseById)};
  for (int i = 1; i < count; i++) {
    std::string setting = arguments[i];
    *names.at(setting.substr(0, setting.find('='))) = std::stoi(setting.substr(setting.find('=') + 1));
  }
  if (n() > SPARE || rules.streams > 2) return puts("at most four seats and two streams"), 2;

  std::unordered_set<std::string> seen;
  std::deque<State> queue = {State{}};
  long hits = 0;
  for (; !queue.empty(); queue.pop_front()) {
    const State now = queue.front();
    if (now.cached && now.term > 0) {
      if (now.complete) return printf("FAIL after %zu states: L1\n", seen.size()), 1;
      hits++;
    }
    steps(now, [&](auto change) {
      State next = now;
      change(next);
      noteCompletion(next);
      // Nothing more can go wrong once the reader's last lease has run out.
      if ((next.asking || next.cached) && next.term == 0 && rules.fromQuestion && next.holder + 1 >= rules.streams) return;
      if (seen.emplace(reinterpret_cast<const char*>(&next), sizeof next).second) queue.push_back(next);
    });
  }
  printf("%s: %zu states, %ld with a cache in use\n", hits ? "ok" : "VACUOUS", seen.size(), hits);
}
