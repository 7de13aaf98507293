// Write-behind under claims, seen from above the quorums: one chunk of a few bytes, two writing nodes, a reader with a cache,
// stat, rename, a truncate and a compaction. A message takes effect in one step, at any time after it was sent, even if its sender
// has died. quorums.cc and retries.cc check that members can give that effect.
//
// A node is paused whenever the search takes none of its steps. Its watch session may lapse at any time. It may also die, be
// fenced, or be frozen, which is a lapse that its clock does not show.
//
//   C1  A synced byte stays readable, and a clean close leaves no claim open.
//   C2  A returned write reads back or gives EIO, also through a cache. Sizes cover it.
//   C3  A live holder loses no write. No flush, and no change whose caller has died, lands over a later change.
//   C4  A rename succeeds only once every returned write is stored.
//   C6  A live holder can store all its writes and close its claims with no help from a truncate, a compaction, the metadata service
//       or another node. Every call finishes with no time-out. A silent holder delays only the writes to its claimed bytes, and
//       only for one session's term.
//
// Usage: stream [setting=value ...]
#include "search.h"

// Bounds.
int bytes = 3;
int writes0 = 2, writes1 = 1;  // How many one-byte writes each node makes.
int claims0 = 1, claims1 = 0;  // How many claims it makes.
int deaths = 0, lapses = 0, freezes = 0, fences = 0;
int boundedClaims = 0;  // Node 0 claims only the first byte, and node 1 only later ones, as if they were in other chunks.
int keeps = 0;  // Node 0 answers its own reads under its first claim, and leases the file's end for those past its writes.
int truncates = 0, compactions = 0, caches = 0, stats = 0;

// Rules. Each is in force unless it is set to 0.
int needsVacancy = 1;         // A claim is granted only over bytes with no data, intent or open claim.
int awaitsGrant = 1;          // A write is buffered only under a claim that is known to be complete.
int needsSession = 1;         // It is buffered only while the holder's watch session stands, by the holder's clock.
int freezesFlushed = 1;       // A byte takes no more buffered writes once its flush has begun.
int flushKeepsPlace = 1;      // A flush's version lies directly above its claim's.
int flushOutlivesCaller = 1;  // Killing the program drops nothing from the buffer.
int flushPassesBar = 1;
int flushPassesFloor = 1;
int flushNeedsNoService = 1;
int releasesUnwritten = 1;    // A release leaves out the bytes that took a write.
int releaseHidesClaim = 1;    // It hides only its own claim. With 0 it is a hole that covers whatever lies beneath.
int releasesInDoubt = 1;      // A sync releases even a claim that was never acknowledged.
int readsMeetClaims = 1;      // A read waits, or gives EIO, where an open claim is on top.
int sizesMeetClaims = 1;
int renamesMeetClaims = 1;
int claimRecallsWatches = 1;  // A claim recalls cached bytes and cached ends, as data does.
int compactionYields = 1;     // A compaction gives up if it finds an open claim, after it has laid its floor.
int recallsAtStage = 1;       // A rival's first round waits for the holder to give the byte up. With 0 its second round does.
int recallsAtBar = 1;         // So does a truncate's bar. With 0 the cut does.
int recallsOwn = 1;           // A node's synchronous write first takes the byte from that node's own claim.
int recallsOverlapOnly = 1;   // A rival waits only for the claims on its own bytes.
int rivalSparesRest = 1;      // The holder's other buffered bytes still land.
int answersAtOnce = 1;        // A holder gives bytes up without flushing first.
int outwaitsSession = 1;      // A rival needs no answer once the holder's session has lapsed.
int checksAfterFreeze = 2;    // After a freeze, a sync fails if a flush met a higher version (1), or that or a bar (2).
int answersHighWater = 1;     // Asked how far it has written, a holder counts flushed bytes too.
int watchedStatRecalls = 1;   // A size that will be cached closes the claims past the end, and does not just ask.
int keptReadsNeedSession = 1; // A holder reads from memory only while its session stands, by its clock.
int keptReadsConfirm = 1;     // One that can be frozen asks the servers whether its claim is still on top.
int endIsRecalled = 1;        // A holder's lease on the end is recalled by whatever else passes that end, its own writes included.
int endMeetsClaims = 1;       // It takes no lease beside another's claim past the end.

constexpr int BYTES_MAX = 3, CLAIMS = 3;

// Every change has an id, which is also the value that it gives its bytes. Node n's writes are FIRST_WRITE + 3 * n and up.
enum Change : u8 { INITIAL_HOLE, CUT_HOLE, FIRST_WRITE };
constexpr int BLOCKED = -1;  // What a read gives where an open claim is on top: it waits, and at last gives EIO.

enum Actor { NODE_0, NODE_1, TRUNCATER, COMPACTOR, SERVICE, TIMER, ENVIRONMENT };
enum WritePhase : u8 { NO_WRITE, STAGING, STAGED, RECORD_SENT };
enum CutPhase : u8 { NO_CUT, BAR_STORED, BAR_ACKNOWLEDGED, COMMITTED, CUT_OVER };
enum CompactionPhase : u8 { NO_COMPACTION, FLOOR_LAID, COPIED, COMPACTION_OVER };
enum StatPhase : u8 { NO_STAT, MEASURED, STAT_OVER };

// Fields named for bytes are sets of bytes.
struct Claim {
  u8 range, version;
  // On the servers.
  u8 isStored, released;
  u8 watched;  // A rival must wait for the holder to give these up.
  u8 hasLapsed;
  // In the holder's memory.
  u8 isHeld, knowsLapse;
  u8 writable, accepted, dirty, flushing;
  u8 value[BYTES_MAX];
  u8 frozen;  // Accepted while frozen. These count as returned only if a sync succeeds.
  u8 frozenBefore[BYTES_MAX];
};
struct Node {
  u8 writes, claims, isDead, isFenced, isClosed, mustFailSync;
  u8 phase, byte, version, before, isCallerDead;  // Its synchronous write.
};
struct Stored { u8 value, version; };
struct State {
  Stored data[BYTES_MAX];  // The highest data record, cut or compaction.
  u8 intents, floor, size, cutVersion, lastVersion;
  Claim claim[CLAIMS];
  Node node[2];
  u8 cutPhase, cutFrom, isTruncaterDead, cutBefore[BYTES_MAX];
  u8 compactionPhase, copy[BYTES_MAX], copyEnd;
  u8 cached, cachedValue[BYTES_MAX], isEndCached, cachedEnd;
  u8 isEndLeased, leasedEnd;
  u8 statPhase, statSize, statAtLeast, statClaims;
  u8 deaths;
  // The judge's books, for each byte. These are sets of changes.
  u8 ended[BYTES_MAX];  // They have returned, or their callers have died.
  u8 stale[BYTES_MAX];  // A change that began after they had ended has taken effect.
  u8 synced;            // Bytes.
  u8 hasLandedLate, wasSizeShort;
};
using Model = Search<State>;

int ownerOf(int claim) { return claim / 2; }
int writeId(const State& s, int node) { return FIRST_WRITE + 3 * node + s.node[node].writes - 1; }
bool isBarred(const State& s) { return s.cutPhase > NO_CUT && s.cutPhase < CUT_OVER; }
bool isGone(const Node& node) { return node.isDead || node.isFenced; }

// ---- What the servers show ----

// The bytes on which this claim is stored, not released, and not covered.
u8 openBytes(const State& s, const Claim& claim) {
  u8 open = claim.isStored ? claim.range & ~claim.released : 0;
  for (int b = 0; b < bytes; b++) if (s.data[b].version >= claim.version) open &= ~bit(b);
  return open;
}

u8 openBytes(const State& s) {
  u8 open = 0;
  for (const Claim& claim : s.claim) open |= openBytes(s, claim);
  return open;
}

int read(const State& s, int b) { return readsMeetClaims && has(openBytes(s), b) ? BLOCKED : s.data[b].value; }

// The size that stat gives if the holders stay silent.
int provisionalSize(const State& s) { return std::max<int>(s.size, sizesMeetClaims ? endOf(openBytes(s)) : 0); }

bool isVacantFor(const State& s, const Claim& claim) {
  for (int b = 0; b < bytes; b++)
    if (has(claim.range, b) && (s.data[b].version > claim.version || (needsVacancy && s.data[b].value >= FIRST_WRITE))) return false;
  for (const Claim& other : s.claim)
    if (other.isStored && other.range & claim.range && other.version > claim.version) return false;
  return !needsVacancy || !((s.intents | openBytes(s)) & claim.range);
}

// Whether a change to these bytes must wait for a holder. A node's own watches are not told of its writes.
bool awaitsHolder(const State& s, u8 range, int writer) {
  for (int c = 0; c < CLAIMS; c++) {
    const Claim& claim = s.claim[c];
    bool isAttended = !claim.hasLapsed || !outwaitsSession;
    if (ownerOf(c) != writer && isAttended && claim.watched & (recallsOverlapOnly ? range : 0xff)) return true;
  }
  return false;
}

void recallCaches(State& s, u8 range) {
  s.cached &= ~range;
  if (endOf(range) > s.cachedEnd) s.isEndCached = 0;
}

void recallLeasedEnd(State& s, u8 range) {
  if (endIsRecalled && endOf(range) > s.leasedEnd) s.isEndLeased = s.leasedEnd = 0;
}

void store(State& s, int b, u8 value, u8 version) {
  if (version >= s.data[b].version) {
    s.hasLandedLate |= has(s.stale[b], value) && !has(s.stale[b], s.data[b].value);
    s.data[b] = {value, version};
  }
  if (version > s.cutVersion) s.size = std::max<int>(s.size, b + 1);
  recallCaches(s, bit(b));
}

// ---- The judge ----

u8 endedSoFar(const State& s, int b) { return s.ended[b] | bit(INITIAL_HOLE); }

void noteReturn(State& s, int b, int change, u8 before) { s.ended[b] |= bit(change), s.stale[b] |= before; }

// The least size that covers the returned writes which no truncate may have removed.
int leastSize(const State& s) {
  int least = 0;
  for (int b = 0; b < bytes; b++) {
    bool mayBeCut = s.cutPhase >= COMMITTED && b >= s.cutFrom && !has(s.stale[b], CUT_HOLE);
    if (has(s.stale[b], INITIAL_HOLE) && !mayBeCut) least = b + 1;
  }
  return least;
}

// What node 0 would answer from memory must be what a read at the servers would give after a recall.
const char* brokenKeptRead(const State& s) {
  const Claim& claim = s.claim[0];
  if (!keeps || !claim.isHeld || isGone(s.node[0]) || (claim.knowsLapse && keptReadsNeedSession)) return nullptr;
  u8 answered = claim.writable & (freezes && keptReadsConfirm ? openBytes(s, claim) : 0xff);
  if (answered & ~openBytes(s, claim)) return "C2 a holder reads its own memory beneath a later change";
  int frontier = endOf(claim.accepted);
  if (!s.isEndLeased || !frontier || !has(answered, frontier - 1)) return nullptr;
  int size = std::max<int>({s.size, frontier, endOf(s.claim[2].accepted & openBytes(s, s.claim[2]))});
  return size == std::max<int>(s.leasedEnd, frontier) ? nullptr : "C2 a holder reads the wrong end of the file";
}

const char* broken(const State& s) {
  if (const char* complaint = brokenKeptRead(s)) return complaint;
  if (s.hasLandedLate) return "C3 a flush or a dead caller's change landed over a later change";
  for (const Claim& claim : s.claim)
    if (claim.accepted & openBytes(s, claim) & ~(claim.dirty | claim.flushing)) return "C3 a live holder has dropped a write";
  for (int b = 0; b < bytes; b++) {
    int value = read(s, b);
    bool isStale = has(s.stale[b], s.data[b].value);
    if (has(s.synced, b) && (value == BLOCKED || value == INITIAL_HOLE)) return "C1 a synced byte is unreadable";
    if (value != BLOCKED && isStale) return "C2 a read gives zeros or older bytes";
    if (has(s.cached, b) && has(s.stale[b], s.cachedValue[b])) return "C2 a cache gives zeros or older bytes";
    if (isStale && !(renamesMeetClaims && openBytes(s))) return "C4 a rename succeeds without a returned write";
  }
  if (provisionalSize(s) < leastSize(s) || s.wasSizeShort) return "C2 a size is short";
  if (s.isEndCached && s.cachedEnd < leastSize(s)) return "C2 a cached size is short";
  for (int c = 0; c < CLAIMS; c++)
    if (s.node[ownerOf(c)].isClosed && openBytes(s, s.claim[c])) return "C1 a closed file has an open claim";
  return nullptr;
}

// ---- A holder ----

// The bytes that the holder may release, once it accepts no more writes.
u8 releasable(const Claim& claim) { return claim.range & ~claim.released & ~(releasesUnwritten ? claim.accepted : 0); }

bool isFinished(const Claim& claim) {
  bool isForgotten = !releasesInDoubt && !claim.isHeld;
  return !claim.writable && !claim.dirty && !claim.flushing && (isForgotten || !releasable(claim));
}

void giveUp(Claim& claim, u8 range) {
  if (!rivalSparesRest && claim.range & range) claim.dirty = 0;
  claim.writable &= ~range, claim.watched &= ~range;
}

void landFlush(State& s, int c) {
  Claim& claim = s.claim[c];
  u8 version = flushKeepsPlace ? claim.version : ++s.lastVersion;
  for (int b = 0; b < bytes; b++) {
    if (!has(claim.flushing, b)) continue;
    bool meetsHigher = s.data[b].version > claim.version || has(s.intents, b) || s.cutVersion > claim.version;
    if (has(claim.frozen, b) && ((checksAfterFreeze >= 1 && meetsHigher) || (checksAfterFreeze >= 2 && isBarred(s))))
      s.node[ownerOf(c)].mustFailSync = 1;
    store(s, b, claim.value[b], version);
  }
  claim.flushing = 0;
}

void landRelease(State& s, int c) {
  Claim& claim = s.claim[c];
  for (int b = 0; b < bytes; b++)
    if (!releaseHidesClaim && has(releasable(claim), b) && s.data[b].version < claim.version) s.data[b] = {INITIAL_HOLE, claim.version};
  claim.released |= releasable(claim);
}

// What the servers do with a claim's messages. They may arrive after their sender's death.
void deliverySteps(Model& model, const State& now, int c) {
  const Claim& claim = now.claim[c];
  int n = ownerOf(c);
  if (now.node[n].isFenced) return;
  bool isInTime = claim.version > now.floor && claim.version > now.cutVersion && !isBarred(now);
  if (!claim.isStored && isInTime && isVacantFor(now, claim)) model.step(ENVIRONMENT, "claim %d is granted", c, [&](State& s) {
    s.claim[c].isStored = 1, s.claim[c].watched = claim.writable;
    if (claimRecallsWatches) recallCaches(s, claim.range);
    recallLeasedEnd(s, claim.range);
  });
  bool isRefused = (!flushPassesBar && isBarred(now)) || (!flushPassesFloor && claim.version < now.floor);
  if (claim.flushing && !isRefused)
    model.step(flushNeedsNoService ? n : SERVICE, "claim %d: the flush lands", c, [&](State& s) { landFlush(s, c); });
}

void holderSteps(Model& model, const State& now, int c) {
  const Claim& claim = now.claim[c];
  int n = ownerOf(c);
  if (claim.isStored && !claim.isHeld && claim.writable)
    model.step(n, "claim %d: its holder hears of the grant", c, [&](State& s) { s.claim[c].isHeld = 1; });
  if (claim.dirty && !claim.flushing) model.step(n, "claim %d: a flush is sent", c, [&](State& s) {
    s.claim[c].flushing = claim.dirty, s.claim[c].dirty = 0;
    if (freezesFlushed) s.claim[c].writable &= ~claim.dirty;
  });
  if (claim.dirty && !flushOutlivesCaller)
    model.step(ENVIRONMENT, "claim %d: the program is killed", c, [&](State& s) { s.claim[c].dirty = 0; });

  // It may stop at any time: for a reader, a sync, a bar, a time-out, or because it is idle.
  bool mayAnswer = answersAtOnce || !(claim.dirty | claim.flushing);
  if (claim.writable | claim.watched && mayAnswer) model.step(n, "claim %d: its holder stops buffering", c, [&](State& s) {
    s.claim[c].writable = s.claim[c].watched = 0;
  });
  const Node& rival = now.node[1 - n];
  if (rival.phase != NO_WRITE && has(claim.watched, rival.byte) && mayAnswer)
    model.step(n, "claim %d: its holder gives up byte %d", c, rival.byte, [&](State& s) { giveUp(s.claim[c], bit(rival.byte)); });
  if (!claim.writable && releasable(claim) && !now.node[n].isFenced)
    model.step(n, "claim %d is released", c, [&](State& s) { landRelease(s, c); });
}

void lapseSteps(Model& model, const State& now, int c) {
  const Claim& claim = now.claim[c];
  bool isDead = now.node[ownerOf(c)].isDead;
  if (claim.hasLapsed || !(claim.watched || claim.writable) || !(isDead || lapses || freezes)) return;
  model.step(TIMER, "claim %d: the session lapses", c, [&](State& s) { s.claim[c].hasLapsed = s.claim[c].knowsLapse = 1; });
  if (freezes && !isDead) model.step(ENVIRONMENT, "claim %d: the session lapses while its holder is frozen", c, [&](State& s) {
    s.claim[c].hasLapsed = 1;
  });
}

// ---- A node's calls ----

// The claim under which a write to this byte returns from memory, or -1.
int claimFor(const State& s, int n, int b) {
  for (int c = 0; c < CLAIMS; c++) {
    const Claim& claim = s.claim[c];
    bool hasRight = (claim.isHeld || !awaitsGrant) && (!claim.knowsLapse || !needsSession);
    if (ownerOf(c) == n && hasRight && has(claim.writable, b)) return c;
  }
  return -1;
}

void bufferWrite(State& s, int c, int b) {
  Claim& claim = s.claim[c];
  s.node[ownerOf(c)].writes++;
  claim.value[b] = writeId(s, ownerOf(c)), claim.accepted |= bit(b), claim.dirty |= bit(b);
  if (claim.hasLapsed && !claim.knowsLapse) claim.frozen |= bit(b), claim.frozenBefore[b] = endedSoFar(s, b);
  else noteReturn(s, b, claim.value[b], endedSoFar(s, b));
}

void beginWrite(State& s, int n, int b) {
  Node& node = s.node[n];
  node.writes++, node.phase = STAGING, node.byte = b, node.before = endedSoFar(s, b);
  for (int c = 0; c < CLAIMS; c++) if (ownerOf(c) == n && recallsOwn) giveUp(s.claim[c], bit(b));
}

void endWrite(Node& node) { node.phase = node.byte = node.version = node.before = node.isCallerDead = 0; }

// A synchronous write, in two rounds. It counts as synced once it has landed.
void writeSteps(Model& model, const State& now, int n) {
  const Node& node = now.node[n];
  int b = node.byte;
  if (node.isFenced) return;
  if (node.phase == STAGING && !isBarred(now) && !(recallsAtStage && awaitsHolder(now, bit(b), n)))
    model.step(n, "node %d stages byte %d", n, b, [&](State& s) {
      s.node[n].phase = STAGED, s.node[n].version = ++s.lastVersion, s.intents |= bit(b);
    });
  if (node.phase == STAGED) model.step(n, "node %d sees its caller alive, and sends the record", n, [&](State& s) {
    s.node[n].phase = RECORD_SENT;
  });
  if (node.phase == RECORD_SENT && !node.isCallerDead && now.deaths < deaths)
    model.step(ENVIRONMENT, "node %d's caller is killed", n, [&](State& s) {
      s.deaths++, s.node[n].isCallerDead = 1, s.ended[b] |= bit(writeId(s, n));
    });
  if (node.phase != RECORD_SENT || isBarred(now) || (!recallsAtStage && awaitsHolder(now, bit(b), n))) return;
  if (node.version < now.floor) model.step(n, "node %d's record is beneath the floor", n, [&](State& s) {
    if (node.isCallerDead) endWrite(s.node[n]); else s.node[n].phase = STAGING;
  });
  else model.step(n, "node %d's record lands", n, [&](State& s) {
    store(s, b, writeId(s, n), node.version), recallLeasedEnd(s, bit(b));
    noteReturn(s, b, writeId(s, n), node.before);
    if (node.version > s.cutVersion || b < s.cutFrom) s.synced |= bit(b);
    endWrite(s.node[n]);
  });
}

bool areClaimsFinished(const State& s, int n) {
  for (int c = 0; c < CLAIMS; c++) if (ownerOf(c) == n && !isFinished(s.claim[c])) return false;
  return true;
}

void close(State& s, int n) {
  s.node[n].isClosed = 1;
  for (int c = 0; c < CLAIMS; c++)
    for (int b = 0; b < bytes && ownerOf(c) == n; b++) {
      const Claim& claim = s.claim[c];
      if (has(claim.frozen, b)) noteReturn(s, b, claim.value[b], claim.frozenBefore[b]);
      if (has(claim.accepted, b) && s.data[b].value == claim.value[b]) s.synced |= bit(b);
    }
}

void callSteps(Model& model, const State& now, int n) {
  const Node& node = now.node[n];
  if (node.isClosed || node.phase != NO_WRITE) return;
  for (int b = 0; b < bytes && node.writes < (n ? writes1 : writes0); b++) {
    if (int c = claimFor(now, n, b); c >= 0)
      model.step(ENVIRONMENT, "node %d buffers a write to byte %d", n, b, [&](State& s) { bufferWrite(s, c, b); });
    model.step(ENVIRONMENT, "node %d begins a synchronous write to byte %d", n, b, [&](State& s) { beginWrite(s, n, b); });
  }
  for (int from = 0; from < bytes && node.claims < (n ? claims1 : claims0); from++)
    model.step(ENVIRONMENT, "node %d asks for a claim from byte %d on", n, from, [&](State& s) {
      Claim& claim = s.claim[2 * n + s.node[n].claims++];
      claim.range = claim.writable = !boundedClaims ? span(from, bytes) : n ? span(1, bytes) : bit(0), claim.version = ++s.lastVersion;
    });
  if (node.claims && areClaimsFinished(now, n) && !node.mustFailSync && !node.isFenced)
    model.step(ENVIRONMENT, "node %d closes the file", n, [&](State& s) { close(s, n); });
}

void nodeFaultSteps(Model& model, const State& now, int n) {
  const Node& node = now.node[n];
  if (!node.claims || node.isClosed || node.phase != NO_WRITE) return;
  if (now.deaths < deaths) model.step(ENVIRONMENT, "node %d dies", n, [&](State& s) { s.deaths++, s.node[n].isDead = 1; });
  bool hasLapsed = true;
  for (int c = 0; c < CLAIMS; c++) hasLapsed &= ownerOf(c) != n || !now.claim[c].range || now.claim[c].hasLapsed;
  if (fences && hasLapsed) model.step(ENVIRONMENT, "node %d is fenced", n, [&](State& s) { s.node[n].isFenced = 1; });
}

// ---- A truncate, a compaction and a reader ----

void landCut(State& s) {
  s.cutPhase = CUT_OVER, s.cutVersion = ++s.lastVersion, s.size = s.cutFrom, s.isEndCached = 0;
  recallLeasedEnd(s, 0xff);
  for (int b = s.cutFrom; b < bytes; b++) {
    s.hasLandedLate |= has(s.stale[b], CUT_HOLE);
    s.data[b] = {CUT_HOLE, s.cutVersion};
    noteReturn(s, b, CUT_HOLE, s.cutBefore[b]);
    s.cached &= ~bit(b), s.synced &= ~bit(b);
    s.intents &= ~bit(b);
  }
}

void truncateSteps(Model& model, const State& now) {
  bool isAwaited = awaitsHolder(now, 0xff, -1);
  for (int from = 0; from < bytes && now.cutPhase == NO_CUT; from++)
    model.step(ENVIRONMENT, "a truncate to %d bars the file", from, [&](State& s) {
      s.cutPhase = BAR_STORED, s.cutFrom = from;
      for (int b = from; b < bytes; b++) s.cutBefore[b] = endedSoFar(s, b);
    });
  if (now.cutPhase == BAR_STORED && !(recallsAtBar && isAwaited))
    model.step(TRUNCATER, "the bar is acknowledged", [](State& s) { s.cutPhase = BAR_ACKNOWLEDGED; });
  if (now.cutPhase == BAR_ACKNOWLEDGED)
    model.step(TRUNCATER, "the truncate's caller is alive, so the cut is committed", [](State& s) { s.cutPhase = COMMITTED; });
  if (now.cutPhase == COMMITTED && !now.isTruncaterDead && now.deaths < deaths)
    model.step(ENVIRONMENT, "the truncate's caller is killed", [](State& s) {
      s.deaths++, s.isTruncaterDead = 1;
      for (int b = s.cutFrom; b < bytes; b++) s.ended[b] |= bit(CUT_HOLE);
    });
  if (now.cutPhase == COMMITTED && (recallsAtBar || !isAwaited)) model.step(TRUNCATER, "the cut lands", landCut);
}

void compactionSteps(Model& model, const State& now) {
  if (now.compactionPhase == NO_COMPACTION && now.size) model.step(ENVIRONMENT, "a compaction lays its floor", [](State& s) {
    s.compactionPhase = FLOOR_LAID, s.floor = ++s.lastVersion;
  });
  if (now.compactionPhase == FLOOR_LAID) model.step(COMPACTOR, "the compaction reads the chunk", [](State& s) {
    bool isOvertaken = std::ranges::any_of(s.data, [&](Stored it) { return it.version > s.floor; });
    if (isOvertaken || (compactionYields && openBytes(s))) return void(s.compactionPhase = COMPACTION_OVER);
    s.compactionPhase = COPIED, s.copyEnd = s.size;
    for (int b = 0; b < s.size; b++) s.copy[b] = s.data[b].value;
  });
  if (now.compactionPhase == COPIED) model.step(COMPACTOR, "the compaction's record lands", [](State& s) {
    for (int b = 0; b < s.copyEnd; b++) if (s.floor > s.data[b].version) s.data[b] = {s.copy[b], s.floor};
    s.compactionPhase = COMPACTION_OVER, s.copyEnd = 0, memset(s.copy, 0, sizeof s.copy);
  });
}

// Read-ahead and mappings keep bytes, and the file's end, under watches.
void cacheSteps(Model& model, const State& now) {
  for (int b = 0; b < bytes && !now.cached && !now.isEndCached; b++)
    if (read(now, b) != BLOCKED) model.step(ENVIRONMENT, "a reader caches byte %d", b, [&](State& s) {
      s.cached = bit(b), s.cachedValue[b] = read(s, b);
    });
  if (now.cached || now.isEndCached || (watchedStatRecalls && endOf(openBytes(now)) > now.size)) return;
  model.step(ENVIRONMENT, "a reader caches the size", [](State& s) {
    s.isEndCached = 1, s.cachedEnd = s.size;
    for (const Claim& claim : s.claim) if (openBytes(s, claim)) s.cachedEnd = std::max<int>(s.cachedEnd, endOf(claim.accepted));
  });
}

// The survey recalls no claim. A flush does not recall the lease, because its claim has.
void leaseEndSteps(Model& model, const State& now) {
  bool isBesideRival = endOf(openBytes(now, now.claim[2])) > std::max<int>(now.size, endOf(now.claim[0].accepted));
  if (now.isEndLeased || !now.claim[0].accepted || (isBesideRival && endMeetsClaims)) return;
  model.step(ENVIRONMENT, "node 0 leases the end", [](State& s) {
    s.isEndLeased = 1, s.leasedEnd = std::max<int>(s.size, endOf(s.claim[0].accepted));
  });
}

// A stat that leaves the streams running: it measures, and then asks the holders of the claims past the end.
void statSteps(Model& model, const State& now) {
  if (now.statPhase == NO_STAT) model.step(ENVIRONMENT, "stat measures the file", [](State& s) {
    s.statPhase = MEASURED, s.statSize = s.size, s.statAtLeast = leastSize(s);
    for (int c = 0; c < CLAIMS; c++) if (endOf(openBytes(s, s.claim[c])) > s.size) s.statClaims |= bit(c);
  });
  if (now.statPhase == MEASURED) model.step(ENVIRONMENT, "stat asks the holders", [](State& s) {
    int size = s.statSize;
    for (int c = 0; c < CLAIMS; c++) {
      const Claim& claim = s.claim[c];
      u8 written = s.node[ownerOf(c)].isDead ? claim.range : answersHighWater ? claim.accepted : claim.dirty | claim.flushing;
      if (has(s.statClaims, c)) size = std::max(size, endOf(written));
    }
    s.wasSizeShort = size < s.statAtLeast;
    s.statPhase = STAT_OVER, s.statSize = s.statAtLeast = s.statClaims = 0;
  });
}

void steps(Model& model, const State& now) {
  for (int c = 0; c < CLAIMS; c++) {
    if (!now.claim[c].range) continue;
    deliverySteps(model, now, c), lapseSteps(model, now, c);
    if (!now.node[ownerOf(c)].isDead) holderSteps(model, now, c);
  }
  for (int n : {0, 1})
    if (!now.node[n].isDead) callSteps(model, now, n), writeSteps(model, now, n), nodeFaultSteps(model, now, n);
  if (truncates) truncateSteps(model, now);
  if (compactions) compactionSteps(model, now);
  if (caches) cacheSteps(model, now);
  if (keeps) leaseEndSteps(model, now);
  if (stats) statSteps(model, now);
}

void forgetDroppedCaches(State& s) {
  for (int b = 0; b < bytes; b++) if (!has(s.cached, b)) s.cachedValue[b] = 0;
  if (!s.isEndCached) s.cachedEnd = 0;
}

// ---- Liveness ----

bool hasNodeZeroDrained(const State& s) {
  return isGone(s.node[0]) || (areClaimsFinished(s, 0) && !(openBytes(s, s.claim[0]) | openBytes(s, s.claim[1])));
}

bool hasNoCallLeft(const State& s) {
  return s.node[0].isDead || s.node[1].isDead || s.node[0].isFenced || (!s.node[0].phase && !s.node[1].phase && !isBarred(s));
}

bool hasNodeOneWritten(const State& s) { return !s.node[1].phase || s.node[1].isFenced || isBarred(s); }

bool hasNodeOneWrittenOutsideClaims(const State& s) {
  return hasNodeOneWritten(s) || has(s.claim[0].range | s.claim[1].range, s.node[1].byte);
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(bytes), SETTING(writes0), SETTING(writes1), SETTING(claims0), SETTING(claims1), SETTING(deaths),
      SETTING(lapses), SETTING(freezes), SETTING(fences), SETTING(truncates), SETTING(compactions), SETTING(caches), SETTING(stats),
      SETTING(needsVacancy), SETTING(awaitsGrant), SETTING(needsSession), SETTING(freezesFlushed), SETTING(flushKeepsPlace),
      SETTING(flushOutlivesCaller), SETTING(flushPassesBar), SETTING(flushPassesFloor), SETTING(flushNeedsNoService),
      SETTING(releasesUnwritten), SETTING(releaseHidesClaim), SETTING(releasesInDoubt), SETTING(readsMeetClaims),
      SETTING(sizesMeetClaims), SETTING(renamesMeetClaims), SETTING(claimRecallsWatches), SETTING(compactionYields),
      SETTING(recallsAtStage), SETTING(recallsAtBar), SETTING(recallsOwn), SETTING(recallsOverlapOnly), SETTING(rivalSparesRest),
      SETTING(answersAtOnce), SETTING(outwaitsSession), SETTING(checksAfterFreeze), SETTING(answersHighWater),
      SETTING(watchedStatRecalls), SETTING(keeps), SETTING(keptReadsNeedSession), SETTING(keptReadsConfirm), SETTING(endIsRecalled),
      SETTING(endMeetsClaims), SETTING(boundedClaims)});
  if (bytes > BYTES_MAX || writes0 > 3 || writes1 > 3 || claims0 > 2 || claims1 > 1) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken, model.normalize = forgetDroppedCaches;
  model.isInteresting = [](const State& s) { return s.claim[0].dirty != 0; };
  model.goals = {
      {"C6 a call waits for a time-out", unsigned(bit(NODE_0) | bit(NODE_1) | bit(TRUNCATER) | bit(SERVICE)), hasNoCallLeft},
      {"C6 a live holder cannot store its writes and close its claims by itself", bit(NODE_0), hasNodeZeroDrained},
      {"C6 a silent holder delays a write outside its claims", bit(NODE_1), hasNodeOneWrittenOutsideClaims}};
  if (lapses) model.goals.push_back({"C6 a silent holder blocks a write for good", unsigned(bit(NODE_1) | bit(TIMER)), hasNodeOneWritten});
  return model.run();
}
