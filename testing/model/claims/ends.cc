// What other nodes do with the end and the mtime of a file that has one stream. The holder claims every byte after the first,
// and writes them in order. It may be silent for any time, and so may die. One node appends a byte, one sets the mtime, and a
// rerun may release the claim once its holder has lapsed. Each call and each flush takes one step: stream.cc checks their races.
//
//   C2  A byte that nobody wrote does not read as zero before an append.
//   C6  An append finishes with no help from the holder, and leaves a gap only beside one that has lapsed.
//   C7  The mtime is that of the last write or change of time that has returned. Only a holder's silence may hide a write.
//
// Usage: ends [setting=value ...]
#include "search.h"

// Bounds.
int appends = 0, setsTime = 0;

// Rules. Each is in force unless it is set to 0.
int appendWaits = 1;      // An append goes after an open claim only once its holder has lapsed.
int appendOutwaits = 1;   // It then does.
int appendMarksGap = 1;   // It first marks the claimed bytes as unwritten, which only a write undoes.
int holderTellsTime = 1;  // Asked how far it has written, a holder gives its last write's stamp too.
int flushKeepsStamp = 1;  // A flush has the stamp of its last write. With 0 it draws a new one.

constexpr u8 CLAIM = span(1, 4);
enum Actor { HOLDER, APPENDER, TIMER, ENVIRONMENT };
enum AppendPhase : u8 { NO_APPEND, MEASURING, MEASURED, MARKED, APPENDED };

struct State {
  // Sets of bytes. Byte 0 is stored from the start.
  u8 accepted, flushed, released, unwritten;
  u8 isClosing, isSilent, hasLapsed, hasEverLapsed;
  u8 appendPhase, appendAt, gap;
  // Times count the steps that read the clock.
  u8 clock, acceptedStamp, storedStamp, setAt, lastChange;
};
using Model = Search<State>;

u8 openBytes(const State& s) { return CLAIM & ~s.flushed & ~s.released; }
int storedEnd(const State& s) { return endOf(s.flushed | bit(0)); }

int shownTime(const State& s) {
  bool isAsked = endOf(openBytes(s)) > storedEnd(s) && !s.isSilent && holderTellsTime;
  return std::max<int>({s.setAt, s.storedStamp, isAsked ? s.acceptedStamp : 0});
}

const char* broken(const State& s) {
  if (s.appendPhase == APPENDED && span(1, s.appendAt) & s.released & ~s.unwritten) return "C2 a gap before an append reads as zeros";
  if (s.gap && !s.hasEverLapsed) return "C6 an append leaves a gap beside a holder that has its lease";
  bool mayHideWrite = s.isSilent || s.accepted & s.released;
  if (shownTime(s) > s.lastChange) return "C7 the mtime is later than the last change";
  if (shownTime(s) < s.lastChange && !mayHideWrite) return "C7 the mtime misses a write that has returned";
  return nullptr;
}

void holderSteps(Model& model, const State& now) {
  int next = endOf(now.accepted | bit(0));
  if (has(CLAIM, next) && !now.isClosing) model.step(ENVIRONMENT, "the holder buffers byte %d", next, [&](State& s) {
    s.accepted |= bit(next), s.lastChange = s.acceptedStamp = ++s.clock;
  });
  if (now.accepted & openBytes(now)) model.step(HOLDER, "the holder flushes", [](State& s) {
    s.flushed = s.accepted, s.storedStamp = flushKeepsStamp ? s.acceptedStamp : ++s.clock;
  });
  if (openBytes(now) & ~now.accepted) model.step(HOLDER, "the holder releases the rest", [](State& s) {
    s.isClosing = 1, s.released |= CLAIM & ~s.accepted;
  });
}

void silenceSteps(Model& model, const State& now) {
  if (!now.isSilent) return model.step(TIMER, "the holder's sessions lapse", [](State& s) { s.isSilent = s.isClosing = 1; });
  model.step(ENVIRONMENT, "the holder returns", [](State& s) { s.isSilent = s.hasLapsed = 0; });
  if (!now.hasLapsed) return model.step(TIMER, "a lease's time passes", [](State& s) { s.hasLapsed = s.hasEverLapsed = 1; });
  model.step(ENVIRONMENT, "a rerun releases the claim", [](State& s) { s.released |= openBytes(s); });
}

void appendSteps(Model& model, const State& now) {
  if (now.appendPhase == NO_APPEND) model.step(ENVIRONMENT, "an append begins", [](State& s) { s.appendPhase = MEASURING; });
  bool isClaimed = endOf(openBytes(now)) > storedEnd(now), isGone = appendOutwaits && (appendWaits ? now.hasLapsed : now.isSilent);
  if (now.appendPhase == MEASURING && (!isClaimed || isGone)) model.step(APPENDER, "the append measures the file", [](State& s) {
    s.appendPhase = MEASURED, s.appendAt = std::max(storedEnd(s), endOf(openBytes(s))), s.gap = span(storedEnd(s), s.appendAt);
  });
  if (now.appendPhase == MEASURED) model.step(APPENDER, "the append marks its gap", [](State& s) {
    s.appendPhase = MARKED, s.unwritten = appendMarksGap ? s.gap : 0;
  });
  if (now.appendPhase == MARKED) model.step(APPENDER, "the append lands", [](State& s) { s.appendPhase = APPENDED; });
}

void steps(Model& model, const State& now) {
  if (!now.isSilent) holderSteps(model, now);
  silenceSteps(model, now);
  if (appends) appendSteps(model, now);
  if (setsTime && !now.setAt) model.step(ENVIRONMENT, "a node sets the mtime", [](State& s) { s.lastChange = s.setAt = ++s.clock; });
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(appends), SETTING(setsTime), SETTING(appendWaits), SETTING(appendOutwaits), SETTING(appendMarksGap),
      SETTING(holderTellsTime), SETTING(flushKeepsStamp)});
  Model model;
  model.steps = steps, model.broken = broken;
  model.isInteresting = [](const State& s) { return s.accepted & ~s.flushed && (appends ? s.appendPhase == APPENDED : s.setAt); };
  auto hasNoAppendLeft = [](const State& s) { return s.appendPhase == NO_APPEND || s.appendPhase == APPENDED; };
  model.goals = {{"C6 an append waits for a dead holder for good", unsigned(bit(APPENDER) | bit(TIMER)), hasNoAppendLeft}};
  return model.run();
}
