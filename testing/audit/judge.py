"""judge.py RECORD_DIR: checks a record against each promise of PROMISES.md. It knows nothing of the system but what clients saw.

Each segment of a file is a register, and so is "the file reaches this segment's end". A call may take effect from its start (t0) until
it returns, fails, or its killed process is reaped (t1). A read may show any call that no other had replaced before the read began."""
import bisect, collections, glob, itertools, json, re, sys, types
from causes import NEVER, SHORTEST_LAPSE, Causes, ends_mount
from data import ZERO, cuts, line, pattern, tag, unpack

RULES = ('saved disjoint fresh size garbage outage woken old-disk late buffered readable zeros agree locks append names '
         'no-error deadline killable alive heals write-only restored misplaced full advice async flags caches unsynced ranges rot '
         'fenced mapped migrated position mtime shared gathered wide cached planned holes trashed limited usage immutable acl evicted '
         'progress late-names renames confined').split()
NUMBERS = [*range(1, 23), 34, 46, 33, 47, 48, 49, 40, 39, 66, 31, 70, 71, 72, 73, 74, 64, 84, 85, 86, 87, *range(89, 96), *range(122, 126)]
OF_ANSWERS = 'saved disjoint fresh size garbage outage woken old-disk zeros agree append unsynced'.split()
OF_SUFFIXES = 'async flags ranges fenced mapped migrated shared gathered wide trashed limited evicted'.split()
OF_FAULTS = {'wipe': 'old-disk', 'old-disk': 'old-disk', 'old-voter': 'old-disk', 'loss': 'old-disk', 'two-old-disks': 'old-disk',
             'recover': 'restored', 'by-hand': 'restored', 'misplaced': 'misplaced', 'late-mount': 'misplaced', 'unmounted': 'misplaced',
             'rot': 'rot', 'old-disks': 'old-disk'}
LOOKUP = 5  # seconds that a call may spend on its path, beyond its two deadlines
LONGEST_PAUSE = 20  # seconds for which a lasting fault of the network may stop a mount's work
DELAYS = 'delay', 'jitter', 'far-mount'
PAUSES = dict.fromkeys(('create', 'open', 'write', 'read'), LONGEST_PAUSE)
DELAYED_PAUSES = PAUSES | dict(create=40, open=40)  # where a round trip takes up to 1.3 s
DELAYED_PAUSES_BY_PATH = dict(create=60, write=LONGEST_PAUSE, read=LONGEST_PAUSE)  # for `coin`, whose creates first walk two directories
CLOCK_SLACK = .02  # seconds by which the clocks that date files may differ
LIMITS = dict(bytes=16 << 20, files=60)  # of the directories that `spend` fills
QUOTA_LAG = 10  # seconds for which writes may go on beyond a limit
UNREPORTED = 3  # seconds of a dead mount's writes that may not have been counted yet
RECOUNT = 60  # seconds after which they have been
ELECTION = 5  # seconds for which the fault of one daemon may silence the metadata service
CHANGES = ('write', 'truncate', 'fallocate', 'add', 'append')
EMPTY = dict(id=0, op='truncate', how='the empty file', size=0, t0=-2, t1=-2, ok=True, buffered=False, done=-2, synced=-2)


def load(folder):
    def lines(pattern): return [json.loads(l) for f in glob.glob(f'{folder}/{pattern}') for l in open(f) if l.endswith('\n')]
    calls = collections.defaultdict(dict)
    for e in lines('client*.log'): calls[e['id']].update(e)
    return record(json.load(open(folder + '/run.json')), list(calls.values()), lines('nemesis.log'))


def record(run, calls, events):
    """Works out when each change was `synced`, and from when it must be seen (`done`)."""
    reaped = {e['client']: e['t1'] for e in events if e['op'] == 'reaped'}
    unsynced = collections.defaultdict(list)
    inodes = {e['fd']: e['inode'] for e in calls if 'inode' in e}
    calls.sort(key=lambda e: e['t0'])
    for e in calls:
        if 't1' not in e: e.update(t1=reaped.get(e['client'], NEVER), error='killed' if e['client'] in reaped else 'no answer')
        e.update(ok='error' not in e, synced=NEVER, buffered=run['buffered'] and e['op'] in ('write', 'add', 'append'))
        e['inode'] = inodes.get(e.get('fd'))
        e['done'] = e['t1'] if e['ok'] and not e['buffered'] else NEVER
        if not e['ok']: continue
        if e['op'] in CHANGES: unsynced[e['fd']].append(e)
        elif e['op'] == 'fsync' or e['op'] == 'close' and run['buffered']:
            for x in unsynced.pop(e['fd'], []): x.update(synced=e['t1'], done=min(x['done'], e['t1']))
    return types.SimpleNamespace(run=run, calls=calls, events=events)


def possible(changes, read):
    """What `read` may show. A failed or buffered call counts as replaced only by one that began after it and was fsynced."""
    begun = [x for x in changes if x['t0'] < read['t1']]
    done, synced = (max(x['t0'] for x in begun if x[k] < read['t0']) for k in ('done', 'synced'))
    return [x for x in begun if x['t1'] >= (done if x['ok'] else synced)]


def covers(x, at): return x['at'] <= at < x['size'] if x['op'] == 'write' else x['op'] == 'truncate' and x['size'] <= at
def overtaking(e): return 'write-only' if e['file'].startswith('blind') else 'buffered'


def own_rule(e):
    """Wrong answers to these calls have rules of their own, so that they hide no others."""
    if e['op'] == 'read' and e.get('way') not in (None, 'mmap'): return 'caches'
    return next((rule for rule in OF_SUFFIXES if e.get('file', '').endswith('.' + rule)), None)


class Judge:
    def __init__(s, r):
        s.run, s.calls, s.events = r.run, r.calls, collections.defaultdict(list)
        for e in r.events: s.events[e['op']].append(e)
        s.final = min([e['t0'] for e in s.events['final']], default=NEVER)
        s.causes = Causes(s.run, s.calls, s.events['fault'], {e['client']: e['t1'] for e in s.events['reaped']})
        s.excused = collections.Counter()
        s.judged, s.broken = collections.defaultdict(set), collections.defaultdict(dict)
        s.takeovers, s.refused, s.overshoots = 0, set(), []
        s.files = collections.defaultdict(list)
        for e in s.calls: s.files[e['file']].append(e)
        s.restores, s.forgotten = [f for f in s.events['fault'] if 'copied' in f], {}
        for name, all_calls in s.files.items():
            kind = name.split('.')[0]
            if name.startswith(('cached/', 'immutable/', 'acl/', 'late-names/')): s.entry(name.split('/')[0], all_calls)
            if name.startswith('batons/'): s.baton(all_calls)
            for calls in s.lives(all_calls) if '.' in name else []:
                if kind == 'counter': s.counter(calls)
                elif kind == 'log': s.log(calls)
                else: s.data(name, s.evict(s.fence(calls))), s.times(calls)
        s.names(), s.quotas(), s.confinement(), s.errors(), s.progress(), s.processes()

    def undone(s, x, e):
        """Whether a restore before `e` may have undone `x`, a change to names. It may only if its copy lacks `x`."""
        return any(f['copied'] < x['t1'] and x['t0'] < f['down'] < e['t1'] for f in s.restores)

    def lives(s, calls):
        """The calls on each file that had this name. There is one, unless a restore undid a create."""
        opens = sorted((e for e in calls if e['ok'] and e['inode']), key=lambda e: e['t1'])
        if not s.restores or not opens: return [calls]
        firsts = {}
        for e in opens: firsts.setdefault(e['inode'], e)
        nameless = {e['inode'] for e in s.events['nameless']}
        for number, first in firsts.items():
            made = dict(first, t0=min(e['t0'] for e in calls if e['inode'] in (number, None)))
            s.forgotten[number] = min((f['down'] for f in s.restores if f['copied'] < made['t1'] and made['t0'] < f['down']), default=NEVER)
            gone = number in nameless or first is not [*firsts.values()][-1]
            s.check('restored', first, not gone or s.forgotten[number] < NEVER, lambda: 'has lost its name, which no restore explains')
        return [[e for e in calls if e['inode'] in (number, None)] for number in firsts]

    def fence(s, calls):
        """Judges the changes of a job whose lease lapsed. Returns the calls as they may take effect: once a successor has taken the
        file over, the old job's changes that were under way are over, and its later ones count for nothing."""
        for old in (e for e in calls if 'spared' in e and e['ok']):
            lapses = [f for f in s.events['fault'] if 'woke' in f and f'f{old["mount"]}' in f['nodes'] and old['t1'] < f['t0']]
            changes = [e for e in calls if e['fd'] == old['fd'] and e['op'] in CHANGES]
            for e in changes:
                if old['spared'] and any(f['t1'] < e['t0'] for f in lapses) and not s.faults(e):
                    s.check('fenced', e, e['ok'], lambda: 'though nobody took its file over')
            for new in (e for e in calls if e.get('succeeds') == old['fd'] and e['ok']):
                if not any(f['t0'] < new['t0'] and new['t1'] < f['woke'] for f in lapses): continue
                s.takeovers += 1
                late = [e for e in changes if e['t0'] > new['t1']]
                for e in late: s.check('fenced', e, e.get('error') == 'EIO', lambda: f'after {s.say(new)} took its file over')
                s.refused.update(e['id'] for e in late)
                calls = [dict(e, t1=min(e['t1'], new['t1'])) if e in changes else e for e in calls if e not in late]
        return calls

    def evict(s, calls: list[dict]) -> list[dict]:
        """Like `fence`, for a mount from when `client evict` has returned until it is replaced."""
        for f in (f for f in s.events['fault'] if 'evicted' in f):
            own = {e['id']: e for e in calls if f'f{e["mount"]}' in f['nodes'] and e['op'] in CHANGES and e['t1'] > f['evicted']}
            late = {n for n, e in own.items() if f['evicted'] < e['t0'] and e['t1'] < f['replaced']}
            held = {n for n, e in own.items() if e['t0'] <= f['evicted']}
            for n in late: s.check('evicted', own[n], not own[n]['ok'], lambda: 'after its mount was evicted')
            calls = [dict(e, t1=f['evicted']) if e['id'] in held else e for e in calls if e['id'] not in late]
        return calls

    def quotas(s) -> None:
        """A call is refused only if it may not fit. None is accepted beyond a limit on files, or long after one on bytes was reached."""
        accounts = collections.defaultdict(list)
        for e in s.calls:
            if e['file'].endswith('.limited') and ('adds' in e or e['op'] == 'write'): accounts[e['file'].split('.')[0]].append(e)
        for account, calls in accounts.items():
            unit = account[:5]
            def cost(x: dict) -> int: return int('adds' in x) if unit == 'files' else x.get('size', 0) - x.get('at', 0)
            used, full, lag, late = 0, NEVER, 0, 0
            deaths = [x for x in calls if not x['ok'] and x['error'] != 'EDQUOT' and s.mount_died(x)]
            def unreported(e: dict) -> int:
                lately = [y for y in deaths if y['t0'] < e['t1'] and e['t0'] < y['t1'] + RECOUNT + QUOTA_LAG]
                return sum(cost(x) for x in calls if x['ok'] and any(y['file'] == x['file'] and y['t0'] - UNREPORTED < x['t1'] < e['t0'] for y in lately))
            for e in sorted(calls, key=lambda e: e['t1']):
                if e.get('error') in ('EDQUOT', 'EMSGSIZE'):  # the second is a short write
                    most = cost(e) + sum(cost(x) for x in calls if x is not e and x['t0'] < e['t1'] and (x.get('error') != 'EDQUOT' or x['t1'] > e['t0']))
                    s.check('limited', e, most + (not cost(e)) > LIMITS[unit], lambda: f'though it needs at most {most} {unit}')
                    s.refused.add(e['id'])
                elif e['ok'] and cost(e):
                    used, lag = used + cost(e), max(lag, e['t0'] - full)
                    daemons = [(f, sum(x[0] != 'f' for x in f['nodes'])) for f in s.faults(dict(e, t0=full), ELECTION)]
                    silence = sum(ELECTION + (f['t1'] - f['t0']) * (n > 1) for f, n in daemons if n)
                    late += cost(e) * (e['t0'] - full >= QUOTA_LAG + silence)
                    good = used <= LIMITS[unit] or unit == 'bytes' and late <= unreported(e)
                    s.check('limited', e, good, lambda: f'makes {used} {unit}, {e["t0"] - full:.1f} s after the limit was reached')
                    if used >= LIMITS[unit]: full = min(full, e['t1'])
            if any(e['id'] in s.refused for e in calls): s.overshoots.append(f'{account} by {used - LIMITS[unit]} in {lag:.1f} s')
        for e in s.events['tally']:
            walked, counted = e['walked'], e['counted']
            s.check('usage', e, counted['files'] == walked['files'] and walked['least'] <= counted['bytes'] <= walked['most'], lambda: (
                f'`usage` gives {counted}, and a walk {walked}'))

    def holes(s, e: dict, at: list[int], segments: list[list[dict]]) -> None:
        """A segment is data if a read in place of `e` could show nothing but writes there."""
        data = [(at[j], at[j + 1]) for j, changes in enumerate(segments) if all(x['op'] == 'write' for x in possible(changes, e))]
        if not data: return
        if e['op'] == 'blocks':
            least = sum(b - a for a, b in data)
            s.answer('holes', e, e['got'] * 512 >= least, lambda: f'gives {e["got"]} blocks for {least} bytes')
        else:
            skipped = [(a, b) for a, b in data if sum(max(0, min(b, y) - max(a, x)) for x, y in e['got']) < b - a]
            s.answer('holes', e, not skipped, lambda: f'skips data in {skipped[:3]}')

    def times(s, calls):
        """An mtime is no older than the wall clock `before` the last change, and no newer than that clock `after` it was asked for."""
        for e in (e for e in calls if e['op'] == 'mtime' and e['ok']):
            s.check('mtime', e, e['before'] - CLOCK_SLACK <= e['got'] <= e['after'] + CLOCK_SLACK, lambda: (
                f'gives {e["got"]:.3f}, which is not from {e["before"]:.3f} to {e["after"]:.3f}'))

    def old_disks_before(s, e: dict) -> list[dict]:
        """The times that too many disks went back in time before `e`, and were accepted after its file was made."""
        return [f for f in s.events['fault'] if f['kind'] == 'old-disks' and f['t0'] < e['t1'] and s.files[e['file']][0]['t0'] < f['t1']]

    def meets_old_disks(s, e: dict) -> bool:
        """Whether `e` may have met a write that was lost with those disks. A read of bytes that have all been saved since has not."""
        def is_saved_since(f: dict, at: int) -> bool: return any(covers(x, at) and f['t1'] < x['t0'] and x['synced'] < e['t0'] for x in s.files[e['file']])
        def is_met(f: dict) -> bool: return e['op'] != 'read' or not all(is_saved_since(f, at) for at in cuts(e['file']) if e['at'] <= at < e['size'])
        return e.get('error') == 'EIO' and any(map(is_met, s.old_disks_before(e)))

    def is_marked_as_lost(s, e: dict) -> bool:
        """Whether a size is one that `stat` gives for a file whose end may be lost: a length that the file has had, plus a byte that
        cannot be read. Any other size is judged as usual, so an old length with no such byte is wrong."""
        lengths = {0, *(x['size'] for x in s.files[e['file']] if x['op'] in CHANGES and x['t0'] < e['t1'])}
        probes = [x for x in s.files[e['file']] if x['op'] == 'last-byte' and x['of'] == e['id']]
        def is_replaced(x: dict) -> bool:  # the probe shows what a change to that very byte has put there meanwhile
            changes = [y for y in s.files[e['file']] if covers(y, x['at']) and y['t0'] < x['t1'] and e['t0'] < y['t1']]
            return x['ok'] and any(unpack(x['got']) in ([pattern(y['id'], x['at'], 1)] if y['op'] == 'write' else [b'', bytes([ZERO])]) for y in changes)
        return bool(s.old_disks_before(e)) and e['got'] - 1 in lengths and any(x.get('error') == 'EIO' or is_replaced(x) for x in probes)

    def say(s, e):
        def t(k): return f'{e[k] - s.run["start"]:.3f}'
        if not e['id']: return e['how']
        what = ' '.join(f'{k}={e[k]}' for k in ('how', 'way', 'at', 'size', 'value', 'error') if e.get(k) is not None)
        return f'[{e["op"]} #{e["id"]} {e["file"]} {what} mount {e["mount"]} {t("t0")}..{t("t1")}' + (
            f' synced {t("synced")}]' if e['synced'] < NEVER else ']')

    def check(s, rule, e, good=True, why=lambda: ''):
        key = e.get('id', id(e))
        if rule in OF_ANSWERS: rule = own_rule(e) or rule
        s.judged[rule].add(key)
        if not good and key not in s.broken[rule]: s.broken[rule][key] = (s.say(e) + ' ' if 'id' in e else '') + why()

    def faults(s, e, after=0):
        return [f for f in s.events['fault'] if f['t0'] < e['t1'] and e['t0'] < f['t1'] + after]

    def woken(s, e): return any(f'f{e["mount"]}' in f['nodes'] for f in s.faults(e, 5))

    def answer(s, rule, e, good=True, why=None):
        """A wrong answer also breaks the promise about the fault during which it was given."""
        s.check('saved' if e['t0'] > s.final else rule, e, good, why)
        if any(f['kind'] == 'outage' for f in s.faults(e)): s.check('outage', e, good, why)
        if s.woken(e): s.check('woken', e, good, why)
        for f in s.faults(e, 20):
            if f['kind'] in OF_FAULTS and e['t1'] > f.get('up', f['t1']): s.check(OF_FAULTS[f['kind']], e, good, why)
        if e['t0'] > s.final:
            for about in {OF_FAULTS.get(f['kind']) for f in s.events['fault']} & {'restored', 'misplaced', 'rot'}: s.check(about, e, good, why)

    def replaced(s, rule, e, seen, changes, what):
        """`e` shows what one of `seen` did, though it had been replaced. The likeliest is one that had lately failed, or else the last."""
        last = max((x for x in changes if x['done'] < e['t0']), key=lambda x: x['t0'])
        x = max(seen, key=lambda x: (not x['ok'] and x['t1'] > last['t0'] - 30, x['t0']))
        def why(): return f'{what}, as from {s.say(x)}, which {s.say(last)} had replaced'
        if not x['ok']: s.check('late', e, False, why)
        elif x['buffered'] and x['synced'] > last['t0']:
            s.check(overtaking(e), e, False, why)
            if overtaking(e) == 'buffered' and s.woken(e): s.check('woken', e, False, why)
        else: s.answer(rule, e, False, why)

    def data(s, name, calls):
        at = cuts(name)
        changes = [EMPTY] + [e for e in calls if e['op'] in CHANGES]
        segments = [[x for x in changes if covers(x, at[j])] for j in range(len(at) - 1)]
        reaches = [[x for x in changes if x['op'] == 'truncate' or x['size'] >= end] for end in at[1:]]
        earlier = collections.defaultdict(list)
        for e in calls:
            if e['op'] == 'size' and e['ok'] and (e['got'] in (0, *at) or not s.is_marked_as_lost(e)): s.size(e, at, reaches, e['got'], e['got'])
            if e['op'] in ('blocks', 'extents') and e['ok']: s.holes(e, at, segments)
            if e['op'] != 'read': continue
            inside = range(at.index(e['at']), at.index(e['size']))
            if all(any(x['op'] == 'write' and x['synced'] < e['t0'] for x in segments[j]) for j in inside): s.readable(e)
            if not e['ok']: continue
            got = unpack(e['got'])
            end = e['at'] + len(got)
            s.size(e, at, reaches, end if got else 0, end if end < e['size'] else NEVER)
            if got and end < e['size'] and not any(x['t0'] < e['t1'] and x['t1'] > e['t0'] for x in changes):
                s.check('zeros', e, got[-1] != ZERO or any(x['op'] != 'write' and x['size'] == end for x in changes), lambda: (
                    f'the file ends at {end} in zeros; failed: {[s.say(x) for x in changes if not x["ok"] and x["size"] >= end][:2]}'))
            got = got.ljust(e['size'] - e['at'], bytes([ZERO]))
            for j in inside: s.segment(e, at[j], got[at[j] - e['at']:at[j + 1] - e['at']], segments[j], earlier[j])

    def segment(s, e, at, got, changes, earlier):
        def data(x): return x['id'] if x['op'] == 'write' else 0
        def share(b, x): return sum(b[p::4].count(tag(data(x))[(at + p) % 4]) for p in range(4))
        may, rule = possible(changes, e), 'disjoint' if e['file'].startswith('slab') else 'fresh'
        s.answer(rule, e), s.check('garbage', e)
        for x in changes:
            if (not x['ok'] or x['buffered']) and x['t1'] < e['t0'] and x not in may: s.check(overtaking(e) if x['ok'] else 'late', e)
        def beyond(some): return [set(got[p::4]) - {tag(data(x))[(at + p) % 4] for x in some} for p in range(4)]
        if not any(got == pattern(data(x), at, len(got)) for x in may):
            wrong = beyond(may)
            if any(wrong):
                def shows(x): return sum(tag(data(x))[(at + p) % 4] in wrong[p] for p in range(4))
                begun = [x for x in changes if x['t0'] < e['t1']]
                best = max(map(shows, begun))
                if best * 2 <= sum(map(bool, wrong)):
                    return s.answer('garbage' if rule == 'fresh' else rule, e, False, lambda: f'bytes from {at} on name no write there')
                seen = [x for x in begun if shows(x) == best]
                return s.replaced(rule, e, seen, changes, f'has {"old data" if data(seen[0]) else "zeros or nothing"} at {at}')
        if last := max((x for x in may if s.is_in_sight(x, e)), key=lambda x: x['t0'], default=None):
            later = [x for x in may if not x['ok'] or x['t1'] >= last['t0']]
            s.check('unsynced', e, not any(beyond(later)), lambda: f'misses {s.say(last)} at {at}')
        before, saw = next(((r, b) for r, b in reversed(earlier) if r['t1'] < e['t0']), (None, None))
        if before and not any(x['t0'] < e['t1'] and (x['done'] if x['ok'] else x['t1']) > before['t0'] for x in changes):
            arrived = saw != got and any(not x['ok'] and share(got, x) > share(saw, x) for x in may)
            s.check('agree', e, saw == got or arrived, lambda: f'differs at {at} from {s.say(before)}; may show {[*map(s.say, may)]}')
        earlier[:] = earlier[-3:] + [(e, got)]

    def is_in_sight(s, x, e):
        """Whether `x` is a write that `e` must see before its sync: it was synced in the end, or `e` is on the mount that took it."""
        if not (x['buffered'] and x['ok'] and x['t1'] < e['t0'] < x['done']): return False
        return x['synced'] < NEVER or x['mount'] == e['mount'] and not any(ends_mount(f, e['mount']) for f in s.faults(dict(e, t0=x['t0'])))

    def size(s, e, at, reaches, least, most):
        """`e` says that the size is from `least` to `most`."""
        s.answer('size', e)
        for j, want in ((bisect.bisect_left(at, least) - 1, True), (max(0, bisect.bisect_right(at, most) - 1), False)):
            if j == len(reaches) and want: s.answer('size', e, False, lambda: f'gives the size {least}, which nobody made')
            if not 0 <= j < len(reaches): continue
            def agrees(x): return (x['size'] >= at[j + 1]) == want
            if any(map(agrees, possible(reaches[j], e))): continue
            seen = [x for x in reaches[j] if agrees(x) and x['t0'] < e['t1']]
            what = f'gives a size of {"at least" if want else "at most"} {least if want else most}'
            if seen: s.replaced('size', e, seen, reaches[j], what)
            else: s.answer('size', e, False, lambda: what + ', which nobody made')

    def passes_a_loss(s, e):
        """Whether `e` must be refused if a buffered write was lost: one that its mount took as a long fault cut it off, and never synced.
        The refusal ends once that mount has synced the file or been restarted, and for a read, once any node has saved those bytes anew."""
        mount = f'f{e["mount"]}'
        def renews(f): return ends_mount(f, e['mount'])
        def cuts_off(f): return (mount in f['nodes'] or len(f['nodes']) > 1) and f['t1'] - f['t0'] >= SHORTEST_LAPSE and not renews(f)
        def is_over(x):
            syncs = [y for y in s.files[e['file']] if y['op'] == 'fsync' and y['ok'] and y['mount'] == e['mount']]
            return any(x['t1'] < y['t0'] and y['t1'] < e['t0'] for y in [*syncs, *filter(renews, s.events['fault'])])
        def is_lost(x):
            return x['buffered'] and x['ok'] and x['mount'] == e['mount'] and x['t0'] < e['t1'] and x['synced'] == NEVER and any(
                map(cuts_off, s.faults(dict(x, t1=x['t1'] + 5)))) and not is_over(x)
        def is_undated(x, y):  # with no trusted clock, `y` may have come before `x` until the mount is back and has reported its loss
            return not s.run.get('trust_clocks') and any(cuts_off(f) and y['t0'] < f['t1'] + 5 for f in s.faults(dict(x, t1=x['t1'] + 5)))
        def is_latest(x, at): return x in possible([EMPTY, *(y for y in s.files[e['file']] if covers(y, at) and (y is x or not is_undated(x, y)))], e)
        def is_met(x): return e['op'] != 'read' or any(is_latest(x, at) for at in cuts(e['file']) if e['at'] <= at < e['size'])
        return e.get('error') == 'EIO' and e['op'] in ('read', 'write', 'add', 'append', 'fsync', 'close', 'unlock') and any(is_lost(x) and is_met(x) for x in s.files[e['file']])

    def passes_a_doubted_hole(s, e: dict) -> bool:
        """Whether `e` was refused bytes that nobody has saved, through a read-only descriptor. A mount that had opened the file
        for writing must have had a fault, with no truncate since."""
        if (e['op'], e['error']) != ('read', 'EIO') or not s.run['buffered']: return False
        calls = s.files[e['file']]
        if not any(x.get('fd') == e['fd'] and x.get('writes') is False for x in calls): return False
        def ends_lease(f: dict, mount: int) -> bool: return ends_mount(f, mount) or f'f{mount}' in f['nodes'] and f['t1'] - f['t0'] >= SHORTEST_LAPSE
        def is_over(f: dict) -> bool: return any(y['op'] == 'truncate' and f['t1'] < y['t0'] and y['done'] < e['t0'] for y in calls)
        def is_doubted(x: dict) -> bool:
            return bool(x.get('writes')) and any(x['t0'] < f['t1'] and f['t0'] < e['t1'] and ends_lease(f, x['mount']) and not is_over(f) for f in s.events['fault'])
        def may_be_hole(at: int) -> bool: return any(y['op'] == 'truncate' for y in possible([EMPTY, *(y for y in calls if covers(y, at))], e))
        return any(map(is_doubted, calls)) and any(may_be_hole(at) for at in cuts(e['file']) if e['at'] <= at < e['size'])

    def readable(s, e):
        s.check('readable', e, e['ok'] or bool(s.cause(e)), lambda: s.beside(e))

    def beside(s, e: dict) -> str: return f'during or after {[(f["kind"], f["nodes"]) for f in s.faults(e, 30)]}'

    def counter(s, calls):
        adds = {e['id']: e for e in calls if e['op'] == 'add'}
        changes, held, counted = [EMPTY, *adds.values()], {}, {}
        def text(x): return '%09d %09d' % (x['value'], x['id']) if x['id'] else ''
        for e in calls:
            if e['op'] == 'add' and e['ok']:
                held[e['fd']] = text(e)
                other = counted.setdefault(e['value'], e) if e['done'] < NEVER else e
                s.check('locks', e, other is e, lambda: f'counted the same number as {s.say(other)}')
            elif e['op'] == 'count' and e['ok']:
                may = [held[e['fd']]] if e['fd'] in held else [*map(text, possible(changes, e))]
                s.check('saved' if e['t0'] > s.final else 'locks', e, e['got'] in may, lambda: f'has {e["got"]!r}, and not one of {may}')

    def log(s, calls):
        appends = [e for e in calls if e['op'] == 'append']
        lines = {e['id']: line(e['id'], e.get('long')) for e in appends}
        for read in (e for e in calls if e['op'] == 'log' and e['ok']):
            rest = text = unpack(read['got'])
            found = []
            for e in appends:
                n = text.count(lines[e['id']])
                s.check('append', e, n == 1 or n == 0 and e['done'] == NEVER, lambda: f'is in the file {n} times')
                if n: found.append((text.index(lines[e['id']]), e))
                if n and 'position' in e:
                    end = found[-1][0] + len(lines[e['id']])
                    s.check('position', e, e['position'] == end, lambda: f'ends at {end}, but left the position at {e["position"]}')
                rest = rest.replace(lines[e['id']], b'|')
            begun = EMPTY
            for _, e in sorted(found, key=lambda x: x[0]):
                s.check('append', e, e['done'] > begun['t0'], lambda: f'lies after {s.say(begun)}')
                begun = max(begun, e, key=lambda x: x['t0'])
            failed = [e for e in appends if e['done'] == NEVER]
            s.check('zeros', read, not re.search(rb'\0(\||$)', rest), lambda: (
                f'has {rest.count(0)} zeros between records; failed: {[(s.say(e), len(lines[e["id"]])) for e in failed][:3]}'))
            for piece in re.findall(rb'[^|\0]+', rest):  # a failed append may be there in part
                s.check('append', read, any(piece in lines[e['id']] for e in failed), lambda: f'has the stray bytes {piece[:60]}')

    def names(s):
        made, removed = ({e[k].split('/')[1]: e for e in s.calls if k in e} for k in ('makes', 'removes'))
        for e in s.calls:
            if e['op'] == 'list' and e['ok']:
                got, never = set(e['got']), dict(t0=NEVER, done=NEVER)
                missing = [n for n, x in made.items() if x['done'] < e['t0'] and removed.get(n, never)['t0'] > e['t1'] and n not in got]
                extra = [n for n in got if made.get(n, never)['t0'] > e['t1'] or removed.get(n, never)['done'] < e['t0']]
                if e['t0'] > s.final:  # a rename that failed has happened or has not
                    missing += [n for n, x in removed.items() if 'makes' in x and not x['ok'] and len({n, x['makes'][6:]} & got) != 1]
                missing = [n for n in missing if not s.undone(made[n], e)]
                extra = [n for n in extra if made.get(n, never)['t0'] > e['t1'] or not s.undone(removed[n], e)]
                s.answer('names', e, not missing + extra, lambda: f'lacks {missing[:3]}, and should not have {extra[:3]}')
            elif ('makes' in e or 'removes' in e) and not s.mount_died(e):
                if 'removes' in e and s.undone(made[e['removes'][6:]], e): continue
                s.answer('names', e, e.get('error') not in ('EEXIST', 'ENOENT'), lambda: 'though only this process uses that name')
            elif e['op'] == 'race' and e['ok']:
                rivals = [x for x in s.files[e['file']] if x['ok'] and x is not e and not s.undone(x, e) and not s.undone(e, x)]
                s.answer('names', e, not rivals, lambda: 'is not the only winner')

    def baton(s, calls: list[dict]) -> None:
        """A directory has one entry, which all mounts try to rename at once. No name is used twice, so each is renamed at most once."""
        passes = {e['target']: e for e in calls if e['op'] == 'pass' and e.get('error') != 'ENOENT'}
        tries, seen = collections.defaultdict(list), {name for e in calls if e['op'] == 'get' and e['ok'] for name in e['got']}
        for e in passes.values(): tries[e['source']].append(e)
        for e in calls:
            if e['op'] == 'pass' and (e['ok'] or e['target'] in seen):
                rivals = [x for x in tries[e['source']] if x is not e and (x['ok'] or x['target'] in seen)]
                s.answer('renames', e, e['target'] in passes and not rivals, lambda: f'took effect, as did {[*map(s.say, rivals)]}')
            elif e['op'] == 'pass' and e['error'] == 'ENOENT' and not s.mount_died(e):
                s.answer('renames', e, any(x['t0'] < e['t1'] for x in tries[e['source']]), lambda: 'though nobody else had renamed it')
                s.refused.add(e['id'])
            elif e['op'] == 'get' and e['ok']:
                is_quiet = not any(x['t0'] < e['t1'] and e['t0'] < x['t1'] + (not x['ok']) * LONGEST_PAUSE for x in passes.values())
                is_old = any(x['done'] < e['t0'] for name in e['got'] for x in tries[name])
                s.answer('renames', e, not is_old and (len(e['got']) == 1 or not is_quiet), lambda: f'lists {e["got"]}')

    def confinement(s) -> None:
        """What a confined mount must refuse, it refuses with the documented error, unless a fault comes first."""
        for e in (e for e in s.calls if 'refusal' in e):
            s.check('confined', e, not e['ok'] and (e['error'] == e['refusal'] or bool(s.cause(e))), lambda: f'should give {e["refusal"]}')
            s.refused.add(e['id'])

    def progress(s) -> None:
        """While a fault of the network lasts, each mount keeps making names, opening, writing and reading."""
        delayed = DELAYED_PAUSES_BY_PATH if 'coin' in s.run.get('roles', []) else DELAYED_PAUSES
        for f in (f for f in s.events['fault'] if f.get('lasting')):
            for mount, (op, limit) in itertools.product(range(s.run['mounts']), (delayed if f['kind'] in DELAYS else PAUSES).items()):
                ends = sorted(e['t1'] for e in s.calls if e['ok'] and (e['mount'], e['op']) == (mount, op) and f['t0'] < e['t1'] < f['t1'])
                pause = max(b - a for a, b in zip([f['t0'], *ends], [*ends, f['t1']]))
                s.judged['progress'].add(key := (f['t0'], mount, op))
                if pause > limit: s.broken['progress'][key] = f'no {op} succeeded on mount {mount} for {pause:.1f} s of {f["kind"]} {f["nodes"]}'

    def entry(s, rule: str, calls: list[dict]) -> None:
        """A name or an attribute is a register too. A change that failed may appear later, but not after one that began after it.
        To clear what is clear, or to set a flag that is set, is no change."""
        changes = [EMPTY, *(e for e in calls if e['op'] != 'get' and e.get('error') != 'ETXTBSY')]
        for before, e in zip(changes, changes[1:]):
            is_new = e['op'] == 'set' and rule in ('cached', 'late-names') or before['ok'] and {before['op'], e['op']} == {'set', 'clear'}
            if e['ok'] and is_new: e['synced'] = e['t1']
        for e in (e for e in calls if e['op'] == 'get' and e['ok']):
            may = possible(changes, e)
            good = any(e['got'] in ((x['id'], None) if x['op'] == 'set' else (0,)) for x in may)
            s.answer(rule, e, good, lambda: f'gives {e["got"]}, and may show only {[*map(s.say, may)]}')

    def mount_died(s, e): return s.causes.mount_died(e)

    def frozen(s, e):
        return sum(max(0, min(f.get('resumed', f['t1']), e['t1']) - max(f['t0'], e['t0'])) for f in s.faults(e)
                   if (f['kind'] in ('mount-pause', 'mount-freeze') or 'resumed' in f) and f'f{e["mount"]}' in f['nodes'])

    def left_the_trash(s, e: dict) -> bool:
        """Whether the disks were filled while the file of `e` was in the trash."""
        deletes = [x for x in s.files[e['file']] if x['op'] == 'delete']
        is_back = any(x['op'] == 'undelete' and x['done'] < e['t0'] for x in s.files[e['file']])
        return not is_back and any(f['kind'] == 'fill' for x in deletes for f in s.faults(dict(e, t0=x['t0'])))

    def cause(s, e: dict) -> str | None:
        """Why a failed call may fail, if it may."""
        answers = ('race', 'EEXIST'), ('fumble', 'EFAULT')
        if e['error'] == 'killed': return 'killed'
        if (e['op'], e['error']) in answers or e['id'] in s.refused or (e.get('how'), e['error']) == ('chattr +i', 'ETXTBSY'): return 'refused'
        if s.passes_a_loss(e) or s.passes_a_doubted_hole(e): return 'buffer_was_lost'
        if s.meets_old_disks(e): return 'disks_were_old'
        if e['error'] in ('ESTALE', 'EIO') and e['t1'] > s.forgotten.get(e['inode'], NEVER): return 'file_was_forgotten'
        if (e['op'] == 'undelete' or e['error'] == 'ENOENT') and s.left_the_trash(e): return 'left_the_trash'
        return s.causes.of(e) if e['t0'] < s.final else None

    def errors(s):
        for e in s.calls:
            cause = None if e['ok'] else s.cause(e)
            if cause: s.excused[cause] += 1
            if e['op'] in ('free', 'refill'): s.check('full', e, e['ok'], lambda: 'on disks that had been filled')
            elif e['t0'] > s.final: s.check('saved', e, e['ok'] or bool(cause), lambda: 'after healing')
            else: s.check('no-error', e, e['ok'] or bool(cause), lambda: s.beside(e))
            over = e['t1'] - e['t0'] - e.get('retries_for', 0) - 2 * s.run['deadline'] - LOOKUP
            if 0 < over < NEVER: over -= s.causes.lock_wait(e) if e['op'] == 'lock' else s.frozen(e)
            s.check('deadline', e, over <= 0, lambda: s.beside(e))

    def processes(s):
        reaped = {e['client']: e['t1'] for e in s.events['reaped']}
        places = {e['client']: e.get('place') for e in s.events['reaped']}
        for e in s.events['kill']:
            e['t1'] = reaped.get(e['client'], NEVER)
            s.check('killable', e, e['t1'] - e['t0'] - s.frozen(e) < 10, lambda: f'took {e["t1"] - e["t0"]:.1f} s to die in {places.get(e["client"])}, after ' + next(
                (s.say(x) for x in reversed(s.calls) if x['client'] == e['client']), 'no call'))
        for e in (e for e in s.events['reaped'] if e.get('unasked')):
            s.check('alive', e, False, lambda: f'client {e["client"]} was killed, and not by this check')
        for e in s.events['end']: s.judged['alive'].update(range(e['nodes'] - len(s.events['exit'])))
        for e in s.events['exit']: s.check('alive', e, False, lambda: f'{e["node"]} ended with {e["code"]}: {e["log"]}')
        for e in s.events['heal']: s.check('heals', e, e['ok'], lambda: f'{e["what"]}: {e["says"]}')
        for e in s.events['skipped']: s.check('heals', e, False, lambda: f'{e["kind"]} was skipped: {e["says"]}')
        for e in s.events['maintained']:
            s.check('planned', e, e['after'] == e['before'], lambda: f'{e["node"]} had {e["before"]} seats, and {e["after"]} in its maintenance')
        for e in s.events['filled']: s.check('full', e, e['error'] == 'ENOSPC', lambda: f'filling the disks ended with {e["error"]}')
        for e in s.events['operator']:
            if e['owed']: s.check('advice', e, e['ok'], lambda: f'`{e["command"]}` failed: {e["says"]}')


def unfinished(j: Judge) -> str | None:
    """What a record lacks for a verdict."""
    missing = set(j.run['faults']) - {f['kind'] for f in j.events['fault']}
    if not j.events['end']: return 'the run did not reach its end'
    if j.events['crashed']: return f'clients crashed or did not end: {[e["client"] for e in j.events["crashed"]]}'
    if missing: return f'these faults were not staged: {sorted(missing)}'
    return None if j.judged['saved'] else 'nothing was read back'


def report(r, witnesses=1):
    j = Judge(r)
    kinds = collections.Counter(f['kind'] for f in j.events['fault'])
    print(f'{len(r.calls)} calls; not ok: {dict(collections.Counter(e["error"] for e in r.calls if not e["ok"]))}')
    print(f'faults: {dict(kinds)}\nerrors with a cause: {dict(j.excused)}')
    if j.events['operator']: print('operator:', [(e['command'], e['ok']) for e in j.events['operator']])
    for n, rule in sorted(zip(NUMBERS, RULES)):
        judged, broken = len(j.judged[rule]), list(j.broken[rule].values())
        print(f'P{n:<2} {rule:9}', f'BROKEN ({len(broken)} of {judged})' if broken else f'held ({judged} judged)' if judged else 'not tried')
        for witness in broken[:witnesses]: print('     ', witness)
    swaps = sum(len({e['inode'] for e in calls} - {None}) - 1 for name, calls in j.files.items() if name.endswith('.migrated'))
    if swaps or j.takeovers: print(f'{swaps} swaps by migrate were seen, and {j.takeovers} takeovers')
    if j.overshoots: print('limits were overshot:', ', '.join(j.overshoots))
    if any(j.broken.values()): return 1
    if r.run.get('quotas') and not (j.overshoots and j.judged['usage']): return print('INCONCLUSIVE: no limit was met, or no tally made') or 2
    if kinds['migrate'] and swaps < 1 or kinds['mount-lapse'] and not j.takeovers: return print('INCONCLUSIVE: no swap or takeover') or 2
    if lack := unfinished(j): return print('INCONCLUSIVE:', lack) or 2
    return 0


if __name__ == '__main__': sys.exit(report(load(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 5))
