// What an old job may do to its successor's checkpoint, in five scenes. Every interleaving is tried.
//   scene=0  An unlink is sent up to three times, and its caller dies at any step. See meta/src/namespace/order.rs.
//   scene=1  A Slurm job's earlier run and another job share a node's writer, with no lapse. See runs.rs there. A token is taken to
//            be complete in one step, which fencing.cc justifies.
//   scene=2  A session sleeps through a lapse, and its mount may be restarted. See takeovers.rs there. The taker is known to be a
//            successor: the ages by which the code tells that are not modelled.
//   scene=3  A rank's node falls silent with the file open. Other nodes then open it in any order: to append, or as a rank 0 with no
//            step, or as a rank with one. Their launch is the silent rank's, or the next. See openers.rs there. That two processes
//            began together is taken as known.
//   scene=4  The scheduler ends a run, while a process of that run opens the file and writes it. See ended_runs.rs there.
//   J1  A name that was seen after a write, which began after the unlink's caller died, is not then removed.
//   J2  Nothing of the old job lands once its successor's open, or the scheduler's command, has returned.
//   J3  No other job, no session that began after the gap, and no rank whose launch has no successor is refused.
// Usage: successors [rule=value ...]
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

struct Rules {
  int scene = 0;
  int comparesPositions = 1;  // a change is refused if the file has been opened or closed since its client last heard
  int needsTurn = 1;          // ... or if the file has a writer, and the change is not in its turn
  int hides = 1;              // lookups wait from the start of that turn until its outcome
  int recalls = 1;            // ... and no cache has the name meanwhile
  int electionAlters = 1;     // a new leader takes everything for altered
  int endsRuns = 1;           // a later run's first change ends the earlier one at the service
  int renewsToken = 1;        // its open gives the file a token, if the earlier run has opened it
  int announcesRun = 1;       // a run's first descriptor asks the service, even if its node has a writer
  int checksRun = 1;          // a job's descriptor asks before it takes a new token; 2: the node's whole writer is fenced
  int inheritsGaps = 1;       // a mount takes over the gaps of the one before it
  int sparesNewSessions = 1;  // ... but only for the sessions that were there
  int searchesTree = 1;       // a sleeper's rename of a directory is checked against all that is below it
  int judgesByWriter = 1;     // an opener is compared with the silent writer; 0: with the file's last sole writer, a rank 0 with no step
  int laterStepFences = 1;    // a later step fences even beside a live writer
  int appendSpares = 1;       // an append waits for nobody and fences nobody
  int ignoresAppenders = 1;   // a writer that only appends keeps nobody from fencing
  int asksAfterAppend = 1;    // a node whose writer only appends asks again for an open that can do more
  int refusesFirst = 1;       // the command has the service refuse the run before it lists the run's files
  int fencesFiles = 1;        // ... and returns only once each of them has a new token
  int check = 7;
} R;

enum { IDLE, SENT, COMMITTING, DONE };
enum { J1 = 1, J2 = 2, J3 = 4 };
struct State {
  u8 broken;
  struct { u8 call, attempts, isDead, isStale, hasTurn, isHidden, isOpen, isCached, isWritten, isSeen, elections; } late;
  struct { u8 hasWriter, isOpen[2], allowed[2], inFlight[2], isKnown, next, token, serverToken, nodeToken; } runs;
  struct { u8 isAway, isTaken, hasGap, hasForgotten, isRemounted, hasNewSession; } gaps;
  struct { u8 hasLapsed, isFenced, isRelaunched, isTaken, hasLingerer, writer[2]; } steps;
  struct { u8 isRefused, isListed, mustFence, isFenced, hasReturned, isOpen; } ending;
};

void lateUnlink(const State& state, auto out) {
  State next = state;
  auto &x = state.late;
  auto &y = next.late;
  auto go = [&] { out(next), next = state; };
  if (!x.isDead) y.isDead = 1, go();
  if (x.call == IDLE && !x.isDead && x.attempts < 3) y.call = SENT, y.attempts++, y.isStale = 0, go();
  if (x.call == SENT) {
    if ((x.isStale && R.comparesPositions) || (x.isOpen && R.needsTurn && !x.hasTurn)) {
      y.call = IDLE, y.hasTurn = 1, y.isHidden = x.isOpen && R.hides, y.isCached &= !(y.isHidden && R.recalls), go();
    } else y.call = COMMITTING, y.hasTurn = y.isCached = 0, go();
  }
  if (x.hasTurn) y.hasTurn = y.isHidden = 0, go();
  if (x.call == COMMITTING) y.call = DONE, y.isHidden = 0, next.broken |= x.isSeen ? J1 : 0, go();
  // A new leader has applied all that will ever be committed.
  if (!x.elections && x.call != COMMITTING) y.elections++, y.hasTurn = y.isHidden = 0, y.isStale = R.electionAlters, go();
  if (x.call == DONE) return;
  if (!x.hasTurn && x.call != COMMITTING) y.isOpen = !x.isOpen, y.isStale = 1, go();
  if (x.isOpen && x.isDead) y.isWritten = 1, go();
  if (x.isCached || !x.isHidden) y.isSeen |= x.isWritten, y.isCached = x.call != COMMITTING, go();
}

// Descriptor 0 is the earlier run's, and 1 the other job's.
void requeuedRun(const State& state, auto out) {
  State next = state;
  auto &x = state.runs;
  auto &y = next.runs;
  auto go = [&] { out(next), next = state; };
  if (x.next == IDLE) y.next = SENT, y.token = x.isKnown && R.renewsToken, go();
  if (x.next == SENT) y.next = DONE, y.serverToken = x.token, go();
  for (int i = 0; i < 2; i++) {
    bool asks = !x.hasWriter || R.announcesRun;
    if (!x.isOpen[i] && !(i == 0 && asks && x.next != IDLE && R.endsRuns)) {
      y.isOpen[i] = y.hasWriter = 1, y.isKnown |= i == 0 && asks, y.allowed[i] = asks ? x.token : x.nodeToken, go();
    }
    if (x.isOpen[i] && !x.inFlight[i]) {
      bool isFenced = x.nodeToken > x.allowed[i] && (i == 0 ? R.checksRun : R.checksRun == 2);
      if (isFenced) next.broken |= i == 1 ? J3 : 0, go();
      else y.allowed[i] |= x.nodeToken, y.inFlight[i] = 1 + x.nodeToken, go();
    }
    if (x.inFlight[i]) {
      bool lands = x.inFlight[i] - 1 >= x.serverToken;
      y.inFlight[i] = 0, y.nodeToken |= x.serverToken, next.broken |= lands && i == 0 && x.next == DONE ? J2 : 0, go();
    }
  }
}

void sleepingSession(const State& state, auto out) {
  State next = state;
  auto &x = state.gaps;
  auto &y = next.gaps;
  auto go = [&] { out(next), next = state; };
  if (!x.isAway && !x.isTaken) y.isAway = 1, y.hasGap = y.hasForgotten = y.isRemounted = y.hasNewSession = 0, go();
  if (x.isAway) y.isTaken = 1, go();
  if (x.isAway) y.isAway = 0, y.hasGap = !x.hasForgotten, go();
  y.isRemounted = 1, y.hasForgotten = !R.inheritsGaps, y.hasGap &= R.inheritsGaps, go();
  if (x.isAway) return;
  y.hasNewSession = 1, go();
  for (int movesTree = 0; movesTree < 2; movesTree++) {
    bool isRefused = x.hasGap && (!movesTree || R.searchesTree);
    if (x.isTaken && !isRefused) next.broken |= J2, go();
  }
  if (x.hasNewSession && x.isTaken && x.hasGap && x.isRemounted && !R.sparesNewSessions) next.broken |= J3, go();
}

enum { CLOSED, APPENDS, OVERWRITES };
enum { APPENDER, RANK_0, RANK };
void silentRank(const State& state, auto out) {
  State next = state;
  auto &x = state.steps;
  auto &y = next.steps;
  auto go = [&] { out(next), next = state; };
  y.hasLapsed = 1, go();
  // The silent rank wakes and writes. A node that is heard before its lapse is a live writer, which only the command stops.
  if (x.hasLapsed) next.broken |= x.isTaken && !x.isFenced ? J2 : 0, next.broken |= x.isFenced && !x.isRelaunched ? J3 : 0, go();
  if (x.writer[0] != OVERWRITES && x.writer[1] != OVERWRITES) y.isRelaunched = 1, go();
  // Another rank of the first launch may still have the file open, on a node that answers. Only a rank with a step then fences.
  if (!x.hasLapsed && !x.isRelaunched) y.hasLingerer = 1, go();
  for (int node = 0; node < 2; node++) {
    y.writer[node] = CLOSED, go();
    for (int who : {APPENDER, RANK_0, RANK}) {
      int wanted = who == APPENDER ? APPENDS : OVERWRITES, other = x.writer[1 - node];
      bool asks = x.writer[node] == CLOSED || (x.writer[node] < wanted && R.asksAfterAppend) || (who == RANK && x.writer[node] == OVERWRITES);
      bool joins = who == APPENDER ? R.appendSpares : R.judgesByWriter ? !x.isRelaunched : who == RANK_0;
      if (asks && !joins && !x.hasLapsed) continue;  // It waits.
      bool isBesideLive = x.hasLingerer || other == OVERWRITES || (other == APPENDS && !R.ignoresAppenders);
      y.isFenced |= asks && !joins && (!isBesideLive || (who == RANK && x.isRelaunched && R.laterStepFences));
      y.writer[node] = wanted > x.writer[node] ? wanted : x.writer[node], y.isTaken |= x.isRelaunched && (who == RANK || (who == RANK_0 && !x.hasLingerer)), go();
    }
  }
}

void endedRun(const State& state, auto out) {
  State next = state;
  auto &x = state.ending;
  auto &y = next.ending;
  auto go = [&] { out(next), next = state; };
  y.isRefused = 1, go();
  if (!x.isListed && (x.isRefused || !R.refusesFirst)) y.isListed = 1, y.mustFence = x.isOpen, go();
  if (x.mustFence) y.isFenced = 1, go();
  if (x.isRefused && x.isListed && (x.isFenced || !x.mustFence || !R.fencesFiles)) y.hasReturned = 1, go();
  if (!x.isRefused && !x.isFenced) y.isOpen = 1, go();
  if (x.isOpen && !x.isFenced && x.hasReturned) next.broken |= J2, go();
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
#define RULE(name) if (!strncmp(argv[i], #name "=", sizeof #name)) { R.name = atoi(argv[i] + sizeof #name); continue; }
    RULE(scene) RULE(comparesPositions) RULE(needsTurn) RULE(hides) RULE(recalls) RULE(electionAlters) RULE(endsRuns) RULE(renewsToken)
    RULE(announcesRun) RULE(checksRun) RULE(inheritsGaps) RULE(sparesNewSessions) RULE(searchesTree) RULE(judgesByWriter)
    RULE(laterStepFences) RULE(appendSpares) RULE(ignoresAppenders) RULE(asksAfterAppend) RULE(refusesFirst) RULE(fencesFiles) RULE(check)
    return printf("unknown rule %s\n", argv[i]), 2;
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](const State& y) { if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y); };
  for (visit(State{}); !open.empty();) {
    State x = open.back();
    open.pop_back();
    if (x.broken & R.check & J1) return puts("FAIL: J1 a dead caller's unlink removed a later write"), 1;
    if (x.broken & R.check & J2) return puts("FAIL: J2 the old job changed its successor's checkpoint"), 1;
    if (x.broken & R.check & J3) return puts("FAIL: J3 a job with no successor was refused"), 1;
    switch (R.scene) {
      case 0: lateUnlink(x, visit); break;
      case 1: requeuedRun(x, visit); break;
      case 2: sleepingSession(x, visit); break;
      case 3: silentRank(x, visit); break;
      default: endedRun(x, visit);
    }
  }
  printf("ok exhaustive, %zu states\n", seen.size());
}
