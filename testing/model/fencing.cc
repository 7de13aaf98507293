// Fencing tokens, for one file in one group, and one byte. Every interleaving is tried.
// An old job has the file open. Its lease may lapse at any step, and it has no clock. It may take a new lease, and makes one write,
// whose clock puts it above every other unless that one hears of it. A successor opens the file, and writes once.
// Records are taken to be right: one that any member holds may be filled in, and a later epoch's are above an earlier one's.
//   N1  If the successor opened after the lapse, a write of the old job that begins after that open has returned is never stored.
//   N2  Nor does one that was under way land over the successor's.
//   N3  The old job is never told that it is fenced unless the successor opened during its lapse.
// Usage: fencing [rule=value ...]
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

struct Rules {
  int k = 2, m = 2, restarts = 0, restores = 0;  // a restart may bring an old disk, if every other member is caught up
  int awaitsToken = 1;    // an open returns once k + 1 members have the token
  int writeRaises = 1;    // a member stores the token of a write that it stages
  int inherits = 1;       // a member that restarts inherits the token
  int asksFirst = 1;      // a refused writer takes the token only if its lease has stood since
  int resumeChecks = 1;   // a new lease does not resume a writer whose file has had a token meanwhile
  int resumeSpares = 1;   // ... but does resume any other
  int doubtsRestore = 1;  // a writer that is resumed after a restore is fenced by a token that the service has forgotten
  int suspectsOld = 1;    // a restored service takes an older file to have a lapsed writer
  int check = 7;
} R;

enum { LIVE, LAPSED, RESUMED, FENCED };
enum { IDLE, WAITING, STAGING, SENT };
struct State {
  struct { u8 token, joining; } s[9];
  unsigned short tokenAcks, oldAcks, newAcks, hasOldIntent;
  u8 lease, knowsWriter, serviceToken, mustFence, isTokenForgotten, doubts, restarts, restores;
  u8 old, oldToken, isLate, next, newToken, isOldBelow, hasRisen;
};
int count(int set) { return __builtin_popcount(set); }

void successors(const State& x, auto out) {
  int n = R.k + R.m;
  State y = x;
  auto go = [&] { out(y), y = x; };
  auto isWitness = [&](int set) {
    int caughtUp = 0;
    for (int i = 0; i < n; i++) caughtUp += set >> i & 1 && !x.s[i].joining;
    return caughtUp >= R.m || count(set) > R.m;
  };
  auto isQuorum = [&](int set) { return count(set) > R.k && isWitness(set); };
  bool isWhole = true;
  for (int i = 0; i < n; i++) isWhole &= !x.s[i].joining;

  if (x.lease == LIVE) y.lease = LAPSED, go();
  if (x.lease == LAPSED) {
    y.lease = (x.serviceToken ? R.resumeChecks : !R.resumeSpares) ? FENCED : RESUMED;
    y.doubts = x.isTokenForgotten && R.doubtsRestore, go();
  }
  // A restore ends every lease, and fails an open that is under way. The model leaves those out.
  if (x.restores < R.restores && x.lease <= LAPSED && x.next != WAITING) {
    y.restores++, y.lease = LAPSED, y.knowsWriter = R.suspectsOld, y.isTokenForgotten = x.serviceToken, y.serviceToken = 0, go();
  }
  if (x.next == IDLE) {
    y.next = WAITING, y.mustFence = x.lease == LAPSED;
    y.newToken = y.serviceToken = x.lease == LAPSED && x.knowsWriter, go();
  }
  if (x.next == WAITING && (!x.newToken || !R.awaitsToken || isQuorum(x.tokenAcks))) y.next = STAGING, y.tokenAcks = 0, go();
  if (x.next == STAGING && isQuorum(x.newAcks)) y.next = SENT, y.newAcks = 0, go();
  if (x.old == IDLE && x.lease != FENCED) y.old = STAGING, y.isLate = x.next >= STAGING, go();
  if (x.old == STAGING && isQuorum(x.oldAcks)) y.old = SENT, y.oldAcks = 0, go();
  for (int i = 0; i < n; i++) {
    int bit = 1 << i;
    if (x.serviceToken) y.s[i].token = 1, y.tokenAcks |= x.next == WAITING ? bit : 0, go();
    if (x.next == STAGING) {
      y.newAcks |= bit, y.s[i].token |= x.newToken && R.writeRaises, y.hasRisen |= x.hasOldIntent >> i & 1, go();
    }
    if (x.old != STAGING) continue;
    if (x.oldToken >= x.s[i].token) y.oldAcks |= bit, y.hasOldIntent |= bit, go();
    else if (x.doubts) y.lease = FENCED, go();
    // The next attempt draws a new version.
    else if (x.lease == RESUMED || !R.asksFirst) y.oldToken = 1, y.oldAcks = y.hasOldIntent = y.hasRisen = y.isOldBelow = 0, go();
  }
  // A restart begins an epoch, and each quorum is of one epoch.
  if (x.restarts < R.restarts) for (int i = 0; i < n; i++) for (int kept = isWhole ? 0 : x.s[i].token; kept <= x.s[i].token; kept++) {
    y.s[i] = {u8(kept), 1}, y.restarts++, y.tokenAcks = y.oldAcks = y.newAcks = y.hasOldIntent = 0;
    if (x.old != SENT) y.hasRisen = 0;
    y.isOldBelow |= x.old == SENT && x.next != SENT, go();
  }
  for (int set = 0; set < 1 << n; set++) if (isWitness(set)) for (int i = 0; i < n; i++) if (x.s[i].joining) {
    for (int j = 0; j < n; j++) y.s[i].token |= R.inherits && set >> j & 1 && x.s[j].token;
    // An answer counts with the standing that its member had then, so the member must be asked again.
    y.s[i].joining = 0, y.oldAcks &= ~(1 << i), go();
  }
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
#define RULE(name) if (!strncmp(argv[i], #name "=", sizeof #name)) { R.name = atoi(argv[i] + sizeof #name); continue; }
    RULE(k) RULE(m) RULE(restarts) RULE(restores) RULE(awaitsToken) RULE(writeRaises) RULE(inherits) RULE(asksFirst)
    RULE(resumeChecks) RULE(resumeSpares) RULE(doubtsRestore) RULE(suspectsOld) RULE(check)
    return printf("unknown rule %s\n", argv[i]), 2;
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](const State& y) { if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y); };
  State first;
  memset(&first, 0, sizeof first), first.knowsWriter = 1;
  for (visit(first); !open.empty();) {
    State x = open.back();
    open.pop_back();
    bool isStored = x.mustFence && x.old == SENT;
    if (R.check & 1 && isStored && x.isLate) return puts("FAIL: N1 the old job wrote after its successor had opened the file"), 1;
    if (R.check & 2 && isStored && x.next == SENT && !x.hasRisen && !x.isOldBelow) return puts("FAIL: N2 its write landed over the successor's"), 1;
    if (R.check & 4 && x.lease == FENCED && !x.mustFence) return puts("FAIL: N3 a job with no successor was fenced"), 1;
    successors(x, visit);
  }
  printf("ok exhaustive, %zu states\n", seen.size());
}
