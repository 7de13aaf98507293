// A job dies with claims open, and is run again over the same file, without truncating it. Every run writes the same bytes, which
// are any subset of a few chunks, so there are intended holes and bytes past the end. Two ranks share them, split at any offset,
// and each run may split them differently. A node may die at any step, and a program may be killed, which closes the file. So a
// run that is cut short also stands for a program that only patches the file.
// Claims, flushes and releases take one step each here, and a record has one byte. stream.cc checks their races.
//
// A byte is *lost* if a dead node's claim is open on it. A *successor* is a writer that opened the file after that node was fenced.
//
//   C2  A returned write reads back or gives EIO, with one exception: a successor that has written to a dead stream syncs, when
//       the stream's first write and all that it is known to have made since are stored, and the byte before its first lost one
//       is no longer its own. The rest of that stream may then be a hole. With `isStrict` there is no exception, and no rule passes.
//   C4  Once both ranks of a run have finished, no byte gives EIO and the size is right. No rank is stuck before that.
//
// Usage: rerun [setting=value ...]
#include "search.h"

// Bounds.
int bytes = 5, chunk = 2, runs = 2;
int interleaves = 0;    // The ranks may share the bytes in any way, and not just as two slabs.
int sieves = 0;         // A rank reads each byte under a write lock before it writes it, as MPI-IO's data sieving does.
int survivors = 0;      // A truncate may raise the token beside a rank that goes on running.
int claimsOwnCall = 0;  // A call may claim its own bytes, which the claim then calls certain.
int isStrict = 0;
int anyOrder = 0;       // A rank writes its bytes in any order, and its streams may skip bytes.

// What a successor's sync releases.
enum Takeover {
  NOTHING,
  REWRITTEN_STREAMS,  // The rule: what is left of each dead stream that has been written over as far as it is known to go.
  WHOLE_FILE,         // Every lost byte.
  AFTER_RUNS,         // The lost bytes that directly follow each run of bytes that it has written.
};
int takeover = REWRITTEN_STREAMS;

// Rules. Each is in force unless it is set to 0.
int needsHigherToken = 1;       // A successor's token is higher than the claim's.
int usesTokenAtOpen = 1;        // That is the token at its open, not one that it has adopted since.
int sparesAttended = 1;         // It leaves a claim whose holder still has a session.
int sparesCertain = 1;          // It leaves a byte that was claimed by the very call that writes it.
int needsOwnWrite = 1;          // It has itself written to the stream before the first lost byte, or up to the stream's start.
int needsKnownBytes = 1;        // No byte is lost that a claim of the stream knows to be written.
int needsLastRecord = 1;        // The stream's own flush is no longer on top just before the first lost byte.
int stopsAtFlush = 1;           // It releases nothing beyond a flush of the stream that is still on top.
int actsForPeers = 1;           // Its own writes need not reach the first lost byte, because another rank's may.
int looksAgain = 1;             // After its releases it looks again, because a peer may have been held up by those bytes.
int gapEndsKnownBytes = 1;      // A claim knows no byte beyond its stream's first gap to be written.
int locksStopClaims = 1;        // A write under a lock on a range makes no claim.

constexpr int BYTES_MAX = 6, RUNS_MAX = 3;
enum Life : u8 { UNBORN, WRITING, SYNCING, TAKING_OVER, GONE };

// A stream is named by its rank and its first byte. Zero is none.
constexpr u8 streamOf(int rank, int start) { return 64 | rank << 3 | start; }
constexpr int rankOf(u8 stream) { return stream >> 3 & 7; }
constexpr int startOf(u8 stream) { return stream & 7; }

struct Rank {
  u8 life;
  u8 unwritten;  // Bytes, which it writes in order unless `anyOrder`.
  u8 written;    // Bytes.
  u8 toRelease;  // Bytes, which its sync has found lost.
  // Its latest stream, how far that has come, and how far it has or awaits a write on every byte.
  u8 stream, frontier, gapless;
};
struct State {
  u8 pattern;    // The bytes that the job writes.
  u8 run;        // How many have begun. Run r has token r, and ranks 2r and 2r + 1, counting from 0.
  u8 finishers;  // Of the latest run.
  Rank rank[2 * RUNS_MAX];
  // Sets of bytes.
  u8 stored, claimed, certain, dirty;
  u8 returned;  // A write to them has returned.
  u8 excused;   // C2's exception applies.
  u8 stream[BYTES_MAX];  // Whose claim or flush is on top.
  u8 known[BYTES_MAX];   // Of a claim: the job writes every byte from its stream's start up to here.
  u8 isStuck;
};
using Model = Search<State>;

int tokenOf(int rank) { return rank / 2; }
bool isAlive(const State& s, int rank) { return s.rank[rank].life != UNBORN && s.rank[rank].life != GONE; }
bool holds(const State& s, int rank, int b) { return has(s.claimed, b) && rankOf(s.stream[b]) == rank; }
bool isLost(const State& s, int b) { return has(s.claimed, b) && !isAlive(s, rankOf(s.stream[b])); }
bool isVacant(const State& s, int b) { return b < bytes && !has(s.stored | s.claimed, b); }
int chunkEnd(int b) { return std::min(bytes, (b / chunk + 1) * chunk); }
int firstOf(u8 set) { return set ? std::countr_zero(set) : bytes; }

// The bytes on which a stream's claim or flush is on top.
u8 bytesOf(const State& s, u8 stream) {
  u8 found = 0;
  for (int b = 0; b < bytes; b++) if (s.stream[b] == stream) found |= bit(b);
  return found;
}

int knownEnd(const State& s, u8 stream) {
  int end = 0;
  for (int b = 0; b < bytes; b++) if (s.stream[b] == stream) end = std::max<int>(end, s.known[b]);
  return end;
}

void closeClaim(State& s, int b) { s.claimed &= ~bit(b), s.certain &= ~bit(b), s.dirty &= ~bit(b), s.stream[b] = s.known[b] = 0; }
void store(State& s, int b) { closeClaim(s, b), s.stored |= bit(b), s.excused &= ~bit(b); }

bool isSuccessor(const State& s, int rank, int b) {
  int token = usesTokenAtOpen ? tokenOf(rank) : s.run - 1, holder = rankOf(s.stream[b]);
  if (!has(s.claimed, b) || holder == rank || (sparesAttended && !isLost(s, b)) || (sparesCertain && has(s.certain, b))) return false;
  return !needsHigherToken || token > tokenOf(holder);
}

// The rule.
u8 restOfRewritten(const State& s, int rank, u8 stream) {
  u8 lost = bytesOf(s, stream) & s.claimed, flushed = bytesOf(s, stream) & s.stored, written = s.rank[rank].written;
  int first = firstOf(lost), from = actsForPeers ? startOf(stream) : first;
  if (needsOwnWrite && !(written & span(std::max(from - 1, 0), first))) return 0;
  if (needsKnownBytes && first < knownEnd(s, stream)) return 0;
  if (needsLastRecord && first && has(flushed, first - 1)) return 0;
  return stopsAtFlush ? lost & span(0, firstOf(flushed & span(first, bytes))) : lost;
}

// The bytes that this rank's sync must release.
u8 toTakeOver(const State& s, int rank) {
  u8 found = 0, written = s.rank[rank].written;
  for (int b = 0; b < bytes; b++) {
    if (!isSuccessor(s, rank, b)) continue;
    if (takeover == REWRITTEN_STREAMS) found |= restOfRewritten(s, rank, s.stream[b]) & bit(b);
    if (takeover == WHOLE_FILE && written) found |= bit(b);
    if (takeover == AFTER_RUNS && b && has(written | found, b - 1)) found |= bit(b);
  }
  return found;
}

// C2's exception, for a sync by this rank.
bool isExcused(const State& s, int rank, int b) {
  u8 stream = s.stream[b], own = bytesOf(s, stream);
  int first = firstOf(own & s.claimed);
  bool isSuccessor = isLost(s, b) && !has(s.certain, b) && tokenOf(rank) > tokenOf(rankOf(stream));
  bool hasWrittenToIt = s.rank[rank].written & span(std::max(startOf(stream) - 1, 0), first);
  bool isRewritten = first >= knownEnd(s, stream) && !(own & s.stored & span(std::max(first - 1, 0), b));
  return !isStrict && isSuccessor && hasWrittenToIt && isRewritten;
}

const char* broken(const State& s) {
  if (s.returned & ~(s.stored | s.claimed | s.excused)) return "C2 a returned write reads as zeros";
  if (s.isStuck) return "C4 a rerun's read before its write gives EIO";
  if (s.finishers == 2 && endOf(s.stored | s.claimed) != endOf(s.pattern)) return "C4 a finished run leaves the wrong size";
  if (s.finishers == 2 && s.claimed) return "C4 a finished run leaves bytes that give EIO";
  return nullptr;
}

// Claims the vacant prefix of the rest of a chunk.
void claimFrom(State& s, int rank, int from) {
  const Rank& it = s.rank[rank];
  int known = gapEndsKnownBytes ? it.gapless : std::max(it.gapless, it.frontier);
  for (int b = from; b < chunkEnd(from) && isVacant(s, b); b++) s.claimed |= bit(b), s.stream[b] = it.stream, s.known[b] = known;
}

// A stream begins only for a call that is waiting. With `anyOrder` it may begin with the bytes that the call has skipped.
void beginSteps(Model& model, const State& now, int rank, int b) {
  for (int start = 1; start <= b; start++) {
    u8 stream = streamOf(rank, start);
    bool isDue = has(now.rank[rank].written, start - 1) && (start == b || anyOrder);
    if (isDue && isVacant(now, start) && now.rank[rank].stream != stream && !bytesOf(now, stream))
      model.step(0, "rank %d begins a stream at byte %d", rank, start, [&](State& s) {
        s.rank[rank].stream = stream, s.rank[rank].frontier = start, s.rank[rank].gapless = start + (start == b);
      });
  }
  if (claimsOwnCall && isVacant(now, b) && !bytesOf(now, streamOf(rank, b)))
    model.step(0, "rank %d claims byte %d, which its call writes", rank, b, [&](State& s) {
      s.claimed |= bit(b), s.certain |= bit(b), s.stream[b] = streamOf(rank, b);
    });
}

void writeSteps(Model& model, const State& now, int rank, int b) {
  if (sieves && isLost(now, b) && tokenOf(rank) > tokenOf(rankOf(now.stream[b])))
    model.step(0, "rank %d reads byte %d", rank, b, [](State& s) { s.isStuck = 1; });
  auto noteWrite = [&](State& s) { s.rank[rank].unwritten &= ~bit(b), s.rank[rank].written |= bit(b), s.returned |= bit(b); };
  model.step(0, "rank %d writes byte %d synchronously", rank, b, [&](State& s) { noteWrite(s), store(s, b); });
  if (sieves && locksStopClaims) return;
  beginSteps(model, now, rank, b);
  const Rank& it = now.rank[rank];
  if (!holds(now, rank, b)) return;
  if (has(now.certain, b)) return model.step(0, "rank %d buffers byte %d", rank, b, [&](State& s) { noteWrite(s), s.dirty |= bit(b); });
  bool isInReach = anyOrder ? !(span(it.frontier, b) & ~(bytesOf(now, it.stream) & now.claimed)) : b == it.frontier;
  if (now.stream[b] == it.stream && isInReach) model.step(0, "rank %d buffers byte %d", rank, b, [&](State& s) {
    noteWrite(s), s.dirty |= bit(b);
    if (b == it.frontier && it.gapless >= b) s.rank[rank].gapless = b + 1;
    s.rank[rank].frontier = std::max<int>(it.frontier, b + 1);
  });
}

// A stream makes many claims at once, so they land in any order.
void forecastSteps(Model& model, const State& now, int rank) {
  const Rank& it = now.rank[rank];
  for (int b = it.frontier; it.stream && b < bytes; b++)
    if (isVacant(now, b) && (b == it.frontier || b % chunk == 0))
      model.step(0, "rank %d claims from byte %d", rank, b, [&](State& s) { claimFrom(s, rank, b); });
}

void holderSteps(Model& model, const State& now, int rank) {
  for (int b = 0; b < bytes; b++) {
    if (!holds(now, rank, b)) continue;
    if (has(now.dirty, b)) model.step(0, "rank %d flushes byte %d", rank, b, [&](State& s) { store(s, b), s.stream[b] = now.stream[b]; });
    else model.step(0, "rank %d releases byte %d", rank, b, [&](State& s) { closeClaim(s, b); });
  }
}

void syncSteps(Model& model, const State& now, int rank) {
  for (int b = 0; b < bytes; b++) if (holds(now, rank, b)) return;
  if (now.rank[rank].life == SYNCING) return model.step(0, "rank %d looks for lost bytes", rank, [&](State& s) {
    s.rank[rank].life = TAKING_OVER, s.rank[rank].toRelease = toTakeOver(s, rank);
    for (int b = 0; b < bytes; b++) if (has(s.rank[rank].toRelease, b) && isExcused(s, rank, b)) s.excused |= bit(b);
  });
  u8 left = now.rank[rank].toRelease;
  if (!left) return model.step(0, "rank %d has closed the file", rank, [&](State& s) {
    s.finishers += !s.rank[rank].unwritten && tokenOf(rank) == s.run - 1;
    s.rank[rank] = {GONE};
  });
  for (int b = 0; b < bytes; b++) if (has(left, b)) model.step(0, "rank %d takes byte %d for a hole", rank, b, [&](State& s) {
    s.rank[rank].toRelease &= ~bit(b);
    if (isSuccessor(s, rank, b)) closeClaim(s, b);  // A release hides only the claim that it names.
    if (looksAgain && !s.rank[rank].toRelease) s.rank[rank].life = SYNCING;
  });
}

void rankSteps(Model& model, const State& now, int rank) {
  holderSteps(model, now, rank);
  if (const Rank& it = now.rank[rank]; it.life == WRITING) {
    for (int b = 0; b < bytes; b++)
      if (anyOrder ? has(it.unwritten, b) : b == firstOf(it.unwritten)) writeSteps(model, now, rank, b);
    forecastSteps(model, now, rank);
    model.step(0, "rank %d ends or is killed", rank, [&](State& s) { s.rank[rank] = {SYNCING, it.unwritten, it.written}; });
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

// A flush's stream matters only while that has a claim, or can still make one.
void forgetEndedStreams(State& s) {
  for (int b = 0; b < bytes; b++)
    if (u8 it = s.stream[b]; it && s.rank[rankOf(it)].stream != it && !(bytesOf(s, it) & s.claimed)) s.stream[b] = 0;
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(bytes), SETTING(chunk), SETTING(runs), SETTING(interleaves), SETTING(sieves), SETTING(survivors),
      SETTING(claimsOwnCall), SETTING(isStrict), SETTING(anyOrder), SETTING(takeover), SETTING(needsHigherToken),
      SETTING(usesTokenAtOpen), SETTING(sparesAttended), SETTING(sparesCertain), SETTING(needsOwnWrite), SETTING(needsKnownBytes),
      SETTING(needsLastRecord), SETTING(stopsAtFlush), SETTING(actsForPeers), SETTING(looksAgain),
      SETTING(gapEndsKnownBytes), SETTING(locksStopClaims)});
  if (bytes > BYTES_MAX || runs > RUNS_MAX) return puts("a bound is too high"), 2;

  Model model;
  model.steps = steps, model.broken = broken, model.normalize = forgetEndedStreams;
  model.isInteresting = [](const State& s) { return s.run > 1 && s.returned & (sieves ? s.stored : s.claimed & ~s.dirty); };
  return model.run();
}
