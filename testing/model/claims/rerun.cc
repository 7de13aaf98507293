// A job dies with claims open, and is run again over the same file, without truncating it. Every run writes the same bytes, which
// are any subset of a few chunks, so there are intended holes and bytes past the end. Two ranks share them, split at any offset,
// and each run may split them differently. A node may die at any step, and a program may be killed, which closes the file.
// Claims, flushes and releases take one step each here. stream.cc checks their races.
//
// A byte is *lost* if a dead node's claim is open on it. A *successor* is a writer that opened the file after that node was fenced.
//
//   C2  A returned write reads back or gives EIO, with one exception. A successor has written up to or into a run of lost bytes,
//       stopped there and synced. The rest of that run, and of its stream, may then be a hole, but for bytes that a claim calls
//       certain. With `isStrict` there is no exception, and no rule passes.
//   C4  Once both ranks of a run have finished, no byte gives EIO and the size is right. No rank is stuck before that.
//
// Usage: rerun [setting=value ...]
#include "search.h"

// Bounds.
int bytes = 5, chunk = 2, runs = 2;
int interleaves = 0;  // The ranks may share the bytes in any way, and not just as two slabs.
int sieves = 0;       // A rank reads each byte under a write lock before it writes it, as MPI-IO's data sieving does.
int survivors = 0;    // A truncate may raise the token beside a rank that goes on running.
int claimsOwnCall = 0;  // A call may claim its own bytes, which the claim then calls certain.
int isStrict = 0;
int anyOrder = 0;     // A rank writes its bytes in any order, and its streams may skip bytes.
// With 1, a stream makes and releases many claims at once. Each claim names its anchor, which is how far the
// stream had come. With 0 it makes and releases them one after the other, and may skip bytes.
int hasAnchors = 1;
int killedTakesOver = 1;  // With 0, the close of a killed program releases nothing. That narrows C2's exception further.

// What a successor's sync releases.
enum Takeover {
  NOTHING,
  AFTER_RUNS,         // The rule: the lost bytes that directly follow each run of bytes that it has written.
  WHOLE_FILE,         // Every lost byte.
  AFTER_OVERWRITES,   // As the rule, but only if the run's last byte was itself lost.
  WITHIN_CHUNK,       // As the rule, but not beyond that chunk.
};
int takeover = AFTER_RUNS;

// Rules. Each is in force unless it is set to 0.
int needsHigherToken = 1;      // A successor's token is higher than the claim's.
int usesTokenAtOpen = 1;       // That is the token at its open, not one that it has adopted since.
int sparesAttended = 1;        // It leaves a claim whose holder still has a session.
int sparesCertain = 1;         // It stops at a byte that was claimed by the very call that writes it.
int successorEndsFarFirst = 1; // It releases the furthest byte first.
int holderEndsFarFirst = 1;    // Without anchors, so does a holder.
int walksOverHoles = 1;        // With anchors, a successor looks on from a hole, at the start of each later chunk.
int checksAnchor = 1;          // There it releases a claim only if the hole lies at or after that claim's anchor.
int walksOverPeers = 1;        // A claim of its own run counts as a hole, since those bytes were vacant when it was granted.
int leavesNoGap = 1;           // With anchors, and unless `anyOrder`, a write is buffered only where its stream has got to.
int gapsOutlastWrites = 1;     // With `anyOrder`, a byte that a stream has skipped is released only once its writes are all stored.
int claimsAdjoin = 1;          // Without anchors, a forecast begins directly after a byte that its stream has written or claimed.
int lockedReadsZeros = 1;      // A successor reads lost bytes as zeros while it has a write lock on them.

constexpr int BYTES_MAX = 6, RUNS_MAX = 3;
enum Life : u8 { UNBORN, WRITING, SYNCING, TAKING_OVER, GONE };

struct Rank {
  u8 life;
  u8 unwritten;     // Bytes, which it writes in order unless `anyOrder`.
  u8 written;       // Bytes.
  u8 toRelease;     // Bytes, which its sync has found lost.
  u8 overwroteLost; // Bytes. Kept only for AFTER_OVERWRITES.
};
struct State {
  u8 pattern;     // The bytes that the job writes.
  u8 run;         // How many have begun. Run r has token r, and ranks 2r and 2r + 1, counting from 0.
  u8 finishers;   // Of the latest run.
  Rank rank[2 * RUNS_MAX];
  // Sets of bytes.
  u8 stored, claimed, certain, dirty;
  u8 returned;    // A write to them has returned.
  u8 excused;     // C2's exception applies.
  u8 holder[BYTES_MAX], anchor[BYTES_MAX];
  u8 isStuck;
};
using Model = Search<State>;

int tokenOf(int rank) { return rank / 2; }
bool isAlive(const State& s, int rank) { return s.rank[rank].life != UNBORN && s.rank[rank].life != GONE; }
bool holds(const State& s, int rank, int b) { return has(s.claimed, b) && s.holder[b] == rank; }
u8 heldBy(const State& s, int rank) {
  u8 held = 0;
  for (int b = 0; b < bytes; b++) if (holds(s, rank, b)) held |= bit(b);
  return held;
}
bool isLost(const State& s, int b) { return has(s.claimed, b) && !isAlive(s, s.holder[b]); }
bool isVacant(const State& s, int b) { return b < bytes && !has(s.stored | s.claimed, b); }
int chunkEnd(int b) { return std::min(bytes, (b / chunk + 1) * chunk); }

void closeClaim(State& s, int b) { s.claimed &= ~bit(b), s.certain &= ~bit(b), s.dirty &= ~bit(b), s.holder[b] = s.anchor[b] = 0; }
void store(State& s, int b) { closeClaim(s, b), s.stored |= bit(b), s.excused &= ~bit(b); }

// Claims the vacant prefix of the rest of a chunk.
void claimFrom(State& s, int rank, int from, int anchor) {
  for (int b = from; b < chunkEnd(from) && isVacant(s, b); b++) s.claimed |= bit(b), s.holder[b] = rank, s.anchor[b] = hasAnchors ? anchor : 0;
}

int nextByte(const State& s, int rank) {
  u8 left = s.rank[rank].unwritten;
  return left ? std::countr_zero(left) : -1;
}

bool isSuccessor(const State& s, int rank, int b) {
  int token = usesTokenAtOpen ? tokenOf(rank) : s.run - 1;
  if (!has(s.claimed, b) || s.holder[b] == rank || (sparesAttended && !isLost(s, b))) return false;
  return !needsHigherToken || token > tokenOf(s.holder[b]);
}

// The lost bytes that a successor finds from the end of one of its runs.
u8 lostFrom(const State& s, int rank, int from) {
  u8 found = 0;
  for (int b = from, hole = -1; b < (takeover == WITHIN_CHUNK ? chunkEnd(from) : bytes);) {
    bool isPeers = has(s.claimed, b) && tokenOf(s.holder[b]) >= tokenOf(rank) && needsHigherToken && usesTokenAtOpen;
    bool isEmpty = hole < 0 || s.anchor[b] <= hole || !checksAnchor;
    if (hasAnchors && walksOverHoles && (isVacant(s, b) || (isPeers && walksOverPeers))) hole = b, b = chunkEnd(b);
    else if (isSuccessor(s, rank, b) && isEmpty && !(sparesCertain && has(s.certain, b))) found |= bit(b++);
    else break;
  }
  return found;
}

// The bytes that this rank's sync must release.
u8 toTakeOver(const State& s, int rank) {
  const Rank& it = s.rank[rank];
  u8 found = 0;
  for (int last = 0; last < bytes && takeover != NOTHING; last++) {
    if (takeover == WHOLE_FILE && it.written && isSuccessor(s, rank, last)) found |= bit(last);
    if (has(takeover == AFTER_OVERWRITES ? it.overwroteLost : it.written, last)) found |= lostFrom(s, rank, last + 1);
  }
  return found;
}

// C2's exception, stated apart from the rule.
bool isExcused(const State& s, int rank, int b) {
  int last = b;
  while (last >= 0 && isLost(s, last) && !has(s.certain, last) && tokenOf(rank) > tokenOf(s.holder[last])) last--;
  bool isStreamEnded = hasAnchors && s.excused & s.returned & span(s.anchor[b], b);
  return !isStrict && (isStreamEnded || (last >= 0 && last < b && has(s.rank[rank].written, last)));
}

const char* broken(const State& s) {
  if (s.returned & ~(s.stored | s.claimed | s.excused)) return "C2 a returned write reads as zeros";
  if (s.isStuck) return "C4 a rerun's read before its write gives EIO";
  if (s.finishers == 2 && endOf(s.stored | s.claimed) != endOf(s.pattern)) return "C4 a finished run leaves the wrong size";
  if (s.finishers == 2 && s.claimed) return "C4 a finished run leaves bytes that give EIO";
  return nullptr;
}

void writeSteps(Model& model, const State& now, int rank, int b) {
  if (sieves && isLost(now, b) && tokenOf(rank) > tokenOf(now.holder[b]) && !lockedReadsZeros)
    model.step(0, "rank %d reads byte %d", rank, b, [](State& s) { s.isStuck = 1; });
  auto noteWrite = [&](State& s) { s.rank[rank].unwritten &= ~bit(b), s.rank[rank].written |= bit(b), s.returned |= bit(b); };
  model.step(0, "rank %d writes byte %d synchronously", rank, b, [&](State& s) {
    if (takeover == AFTER_OVERWRITES && isLost(s, b)) s.rank[rank].overwroteLost |= bit(b);
    noteWrite(s), store(s, b);
  });
  bool hasGap = hasAnchors && leavesNoGap && span(now.anchor[b], b) & ~now.rank[rank].written & ~(anyOrder ? heldBy(now, rank) : 0);
  if (holds(now, rank, b) && !hasGap) model.step(0, "rank %d buffers byte %d", rank, b, [&](State& s) { noteWrite(s), s.dirty |= bit(b); });
  if (claimsOwnCall && isVacant(now, b)) model.step(0, "rank %d claims from byte %d, which its call writes", rank, b, [&](State& s) {
    claimFrom(s, rank, b, b), s.certain |= bit(b);
  });
}

void forecastSteps(Model& model, const State& now, int rank) {
  int frontier = endOf(now.rank[rank].written);
  for (int b = frontier; frontier && b < bytes; b++) {
    bool isAhead = b % chunk == 0 && (hasAnchors || !claimsAdjoin || holds(now, rank, b - 1));
    if (isVacant(now, b) && (b == frontier || isAhead))
      model.step(0, "rank %d claims from byte %d", rank, b, [&](State& s) { claimFrom(s, rank, b, frontier); });
  }
}

void holderSteps(Model& model, const State& now, int rank) {
  auto isUnwritten = [&](int b) { return b < bytes && holds(now, rank, b) && !has(now.dirty, b); };
  for (int b = 0; b < bytes; b++) {
    if (holds(now, rank, b) && has(now.dirty, b)) model.step(0, "rank %d flushes byte %d", rank, b, [&](State& s) { store(s, b); });
    bool mustWait = isUnwritten(b + 1) && (hasAnchors ? b + 1 < chunkEnd(b) : holderEndsFarFirst);
    bool isBeforeWrite = now.dirty & heldBy(now, rank) & span(b, bytes);
    if (anyOrder && gapsOutlastWrites && isBeforeWrite) continue;
    if (isUnwritten(b) && !mustWait)
      model.step(0, "rank %d releases byte %d", rank, b, [&](State& s) { closeClaim(s, b); });
  }
}

void syncSteps(Model& model, const State& now, int rank) {
  for (int b = 0; b < bytes; b++) if (holds(now, rank, b)) return;
  if (now.rank[rank].life == SYNCING) return model.step(0, "rank %d looks for lost bytes", rank, [&](State& s) {
    s.rank[rank].life = TAKING_OVER, s.rank[rank].toRelease = killedTakesOver || nextByte(s, rank) < 0 ? toTakeOver(s, rank) : 0;
    for (int b = 0; b < bytes; b++) if (has(s.rank[rank].toRelease, b) && isExcused(s, rank, b)) s.excused |= bit(b);
    s.rank[rank].written = s.rank[rank].overwroteLost = 0;
  });
  u8 left = now.rank[rank].toRelease;
  if (!left) return model.step(0, "rank %d has closed the file", rank, [&](State& s) {
    s.finishers += nextByte(s, rank) < 0 && tokenOf(rank) == s.run - 1;
    s.rank[rank] = {GONE};
  });
  int b = successorEndsFarFirst ? endOf(left) - 1 : std::countr_zero(left);
  model.step(0, "rank %d takes byte %d for a hole", rank, b, [&](State& s) {
    s.rank[rank].toRelease &= ~bit(b);
    if (isSuccessor(s, rank, b)) closeClaim(s, b);  // A release hides only the claim that it names.
  });
}

void rankSteps(Model& model, const State& now, int rank) {
  holderSteps(model, now, rank);
  if (now.rank[rank].life == WRITING) {
    for (int b = 0; b < bytes; b++)
      if (anyOrder ? has(now.rank[rank].unwritten, b) : b == nextByte(now, rank)) writeSteps(model, now, rank, b);
    forecastSteps(model, now, rank);
    model.step(0, "rank %d ends or is killed", rank, [&](State& s) { s.rank[rank].life = SYNCING; });
  } else {
    syncSteps(model, now, rank);
  }
  if (tokenOf(rank) < runs - 1) model.step(0, "rank %d's node dies", rank, [&](State& s) {
    s.rank[rank] = {GONE};
    for (int b = 0; b < bytes; b++) if (holds(s, rank, b)) s.dirty &= ~bit(b);
  });
}

void steps(Model& model, const State& now) {
  if (!now.pattern) {
    for (int pattern = 1; pattern < 1 << bytes; pattern++)
      model.step(0, "the job writes the bytes in the mask %#x", pattern, [&](State& s) { s.pattern = pattern; });
    return;
  }
  int alive = 0;
  for (int rank = 0; rank < 2 * now.run; rank++) if (isAlive(now, rank)) alive++, rankSteps(model, now, rank);
  if (now.run == runs || now.finishers == 2 || alive > survivors) return;
  for (int share = 0; share <= now.pattern; share++) {
    bool isSlab = share == (now.pattern & span(0, endOf(share)));
    if (share & ~now.pattern || !(isSlab || interleaves)) continue;
    model.step(0, "a run begins, in which rank %d writes the bytes in the mask %#x", 2 * now.run, share, [&](State& s) {
      s.rank[2 * s.run] = {WRITING, u8(share)}, s.rank[2 * s.run + 1] = {WRITING, u8(s.pattern & ~share)};
      s.run++, s.finishers = alive ? 3 : 0;  // Beside a survivor the run is no rerun, so C4 does not apply.
    });
  }
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(bytes), SETTING(chunk), SETTING(runs), SETTING(interleaves), SETTING(sieves), SETTING(survivors),
      SETTING(isStrict), SETTING(takeover), SETTING(needsHigherToken), SETTING(usesTokenAtOpen), SETTING(sparesAttended),
      SETTING(sparesCertain), SETTING(successorEndsFarFirst), SETTING(holderEndsFarFirst), SETTING(claimsAdjoin),
      SETTING(lockedReadsZeros), SETTING(killedTakesOver), SETTING(claimsOwnCall), SETTING(hasAnchors), SETTING(walksOverHoles),
      SETTING(checksAnchor), SETTING(walksOverPeers), SETTING(leavesNoGap), SETTING(anyOrder), SETTING(gapsOutlastWrites)});
  if (bytes > BYTES_MAX || runs > RUNS_MAX) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return s.run > 1 && s.returned & s.claimed & ~s.dirty; };
  return model.run();
}
