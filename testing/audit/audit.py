"""Records what clients send and get back while nodes fail, and then judges the record against PROMISES.md."""
import argparse, contextlib, glob, itertools, json, os, random, re, shutil, subprocess as sp, sys, threading, time, traceback
from collections.abc import Iterable, Iterator
from cluster import BIN, CONFINEMENTS, MOUNT_KINDS, SCRATCH, Cluster, group, must, say, sh
from data import owner
import judge, ways
sys.path.append(os.path.dirname(os.path.abspath(__file__)) + '/../scenes')
from network import PORT, Proxy

ROLES = ('slab over relay blind cut heir heir heir grow grow-b grow-c watch watch seek calm ahead own intrude sweep '
         'shrink shrink shrink shrink counter append names').split()
OF_SERVERS = 'restart pause cutoff leader wipe old-disk old-voter drain grow stall outage loss+restart loss+drain blackout'.split()
OF_MOUNTS = 'client-kill mount-kill mount-pause mount-freeze mount-cutoff hold hold-long hold-step'.split()
DISASTERS = 'recover by-hand misplaced late-mount unmounted two-old-disks old-disks fill migrate maintenance shutdown reboot route'.split()  # these, and the next three, only if asked for
OF_DATA = 'hold-data hold-names mount-kill-held mount-kill-names mount-lapse mount-evict'.split()
OF_DISKS = 'blackout-step rot'.split()
LASTING = 'leader-uncalled leader-mute leader-partial leader-half narrow-leader narrow-server delay jitter far-mount'.split()
SHIPPED_DEADLINE = 300
# A connection is known by both its ends, because all nodes call from one address, and two can have one port for different servers.
SOURCE, TARGET = 'ip saddr . tcp sport', 'ip daddr . tcp dport'
FROM_DARK, TO_DARK = f'{SOURCE} . {TARGET} @dark', f'{TARGET} . {SOURCE} @dark'
p = argparse.ArgumentParser(description=__doc__)
p.add_argument('--seed', type=int, default=1)
p.add_argument('--seconds', type=int, default=120, help='no fault begins after this, once each has been staged')
p.add_argument('--servers', type=int, default=12)
p.add_argument('--mounts', type=int, default=3)
p.add_argument('--deadline', type=int, default=20)
p.add_argument('--code')
p.add_argument('--buffered', action='store_true')
p.add_argument('--trust-clocks', action='store_true', help='for the mounts')
p.add_argument('--preload', action='store_true', help="run the first mount's clients under `stripeline run`")
p.add_argument('--no-operator', action='store_true', help='never tell the cluster that a server is lost')
p.add_argument('--signals', action='store_true', help='the clients catch 20 signals a second')
p.add_argument('--faults', nargs='*', choices=OF_SERVERS + OF_MOUNTS + DISASTERS + OF_DATA + OF_DISKS + LASTING, default=OF_SERVERS + OF_MOUNTS)
p.add_argument('--roles', nargs='*', default=ROLES, help="each mount's clients: see client.py")
p.add_argument('--also', nargs='*', default=[], help='more roles')
p.add_argument('--trash', action='store_true', help='keep all that is deleted')
p.add_argument('--quotas', type=int, default=0, help='limit so many pairs of directories, which `spend` fills at one a minute')
p.add_argument('--accounts', choices=['dir', 'user', 'group'], default='dir', help='what those limits are set on')
p.add_argument('--mount-kinds', nargs='+', choices=MOUNT_KINDS, default=['plain'], help='for the mounts in turn')
p.add_argument('--confined', action='store_true', help='add a mount with each confinement, for `trespass`')
p.add_argument('--shipped', action='store_true', help='leave the deadline, the grace and the threads at their defaults')
p.add_argument('--power-cuts', action='store_true', help='a daemon that is killed loses what it had not synced')
p.add_argument('--disk', type=int, help='give each server a disk of so many MiB, in memory')
p.add_argument('--record', default=SCRATCH + '/record', help='a new directory in which to keep the record')
A = p.parse_args()
ROLES = A.roles + A.also
if 'far-mount' in A.faults and {'delay', 'jitter'} & {*A.faults}: p.error('far-mount needs the proxies for itself')
if A.shipped: A.deadline = SHIPPED_DEADLINE
os.makedirs(A.record)
PARITIES, last_loss = int(A.code.split('+')[1]) if A.code else 2, None
MIGRATED_CODES = '2+2', '3+2'
now, sleep = time.monotonic, time.sleep
events = open(A.record + '/nemesis.log', 'a', buffering=1)
clients, numbers, tables, mounts_lane = {}, itertools.count(1), itertools.count(), threading.Lock()
destroyed = {}  # the addresses, by id, of the nodes whose disks are gone and which the operator has not yet given up


def note(**e): events.write(json.dumps(e) + '\n')


def spawn(role, m):
    n = next(numbers)
    pre = [BIN, 'run', '--'] if A.preload and m == 0 else []
    return n, sp.Popen([*pre, sys.executable, os.path.dirname(os.path.abspath(__file__)) + '/client.py', A.record, str(n), role, str(m)])


def kill_clients(slots):
    def reap(n, process, m):
        t0 = now()
        process.kill()
        note(op='kill', client=n, mount=m, t0=t0)
        place = ways.place_of_slow_death(process.pid)
        process.wait()
        note(op='reaped', client=n, t1=now(), place=place)
    for m, i in slots:
        if not ROLES[i].startswith(('heir', 'shrink', 'fumble', 'requeue', 'stamp', 'outlive', 'regret', 'trespass')):  # these use two mounts, and go on
            threading.Thread(target=reap, args=(*clients.pop((m, i)), m), daemon=True).start()


def start_clients():
    for slot in [slot for slot, (_, process) in clients.items() if process.poll() == -9]:
        note(op='reaped', client=clients.pop(slot)[0], t1=now(), unasked=True)
    for m, (i, role) in itertools.product(range(A.mounts), enumerate(ROLES)):
        if (m, i) not in clients: clients[m, i] = spawn(role, m)


@contextlib.contextmanager
def fault(kind, *nodes):
    """The nodes count as down from before the fault begins until after it is undone."""
    t0, more = now(), {}
    say(kind, *nodes)
    yield more
    note(op='fault', kind=kind, nodes=nodes, t0=t0, t1=now(), **more)


@contextlib.contextmanager
def flag(name):
    """Tells the clients what is going on, so that they can aim their calls."""
    open(f'{A.record}/{name}', 'w').close()
    yield
    os.unlink(f'{A.record}/{name}')


@contextlib.contextmanager
def dropping(x: str, rules: str) -> Iterator[str]:
    """Applies nft rules to every packet that arrives. `FROM_DARK` and `TO_DARK` match the connections on which `x` has sent."""
    t = f't{next(tables)}'
    must(sh(f"""nft -f - <<END\ntable ip {t} {{ set dark {{ type ipv4_addr . inet_service . ipv4_addr . inet_service; flags dynamic; }}
        chain o {{ type filter hook output priority 0; meta skgid {group(x)} add @dark {{ {SOURCE} . {TARGET} }}; }}
        chain i {{ type filter hook input priority 0; {rules}; }}\n}}\nEND"""))
    yield t
    must(sh(f'nft delete table ip {t}'))


def hosts(xs: Iterable[str]) -> str: return '{ %s }' % ','.join(c.addr[x].split(':')[0] for x in xs)


def dark(x, to=None):
    """Drops a node's packets both ways, or only those that it sends `to` some nodes. TCP delivers them once the rule is gone."""
    drop = f'{TO_DARK} drop; {FROM_DARK} drop'
    if to: drop = f'ip daddr {hosts(to)} {FROM_DARK} drop'
    elif x in c.addr: drop += f'; ip daddr {hosts([x])} drop'
    return dropping(x, drop)


def lockstep(table, steps):
    """Holds a node's replies and its requests by turns, so that each of its calls advances by some steps and is held in the next."""
    for way, seconds in ([(TO_DARK, .3), (FROM_DARK, .9)] * 2)[:int(steps * 2)]:
        must(sh(f'nft "flush chain ip {table} i; add rule ip {table} i {way} meta length > 80 drop"')), sleep(seconds)


@contextlib.contextmanager
def stopped(*xs):
    c.stop(*xs)
    yield
    c.cont(*xs)


@contextlib.contextmanager
def dead(kind, *xs):
    with fault(kind, *xs):
        c.kill(*xs)
        yield
        revive(xs)


def revive(xs):
    for x in xs: c.mount(int(x[1:])) if x[0] == 'f' else c.start(x)


def grow():
    x = f's{len(c.addr) - 1}'
    c.addr[x] = f'127.0.1.{len(c.addr)}:7400'
    c.stores.append(x)
    with fault('grow'): c.add_disk(x), c.start(x), sleep(3)


@contextlib.contextmanager
def draining(x):
    with fault('drain'):
        command = sp.Popen([BIN, 'server', 'drain', c.addr[x], *c.reach()], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        yield command
        command.kill(), command.wait()
        c.cli(f'server drain {c.addr[x]} --cancel')


def ids(*xs): return {str(e['id']): c.addr[x] for e in c.status(15).get('servers', []) for x in xs if e['address'] == c.addr[x]}


def operate(command, owed=True):
    """One command of the operator's. It is `owed` success if `status` or the runbook asks for it."""
    ok, says = c.attempt(command)
    note(op='operator', command=command, owed=owed, ok=ok, says=says), say(command, 'ok' if ok else 'failed')
    return ok


def follow_advice():
    """Gives the commands that `status` asks for, where they name a node whose disk is really gone.
    It forces a removal only after a loss that came with other faults, where the lost server may be awaited. Says how many took effect."""
    may_force, before = last_loss in ('blackout', 'blackout-step', 'loss+restart', 'loss+drain'), len(destroyed)
    for command in set(re.findall(r'`stripeline ([^`]+)`', ' '.join(c.cli('status --timeout 5s').split()))):
        named = [n for n, address in destroyed.items() if n in command.split() or address in command.split() and 'server remove' not in command]
        is_allowed = '--force' not in command or may_force and command.startswith('server remove')
        if named and is_allowed and operate(command): destroyed.pop(named[0])
    return before - len(destroyed)


def confirm_losses():
    """Tells the cluster which of the silent servers will never return, as the runbook says. It may refuse. Says how many were removed."""
    listed = {str(e['id']) for e in c.status().get('servers', []) if e['state'] != 'up'}
    removed = [n for n in destroyed if n in listed and not A.no_operator and operate(f'server remove {n}', owed=False)]
    for n in {*removed, *destroyed.keys() - listed}: del destroyed[n]
    return len(removed)


def heal(seconds):
    """Waits for health by itself, and then with the operator's help, so that the run can go on. To need that help breaks P21."""
    if c.until_ok(seconds): return True
    if A.no_operator or not destroyed: return False
    says = c.brief()
    if follow_advice() + confirm_losses(): note(op='heal', what=f'an operator was needed after {last_loss}', ok=False, says=says)
    return c.until_ok(60)


def healthy(kind):
    """The budget: one disk at a time is wiped or put back, and only after `status` has said ok since the last."""
    with mounts_lane:
        if c.until_ok(5): return confirm_losses() or True
        with flag('quiet'):  # healing queues behind the clients
            if not heal(60): return note(op='skipped', kind=kind, says=c.brief())
            confirm_losses()
    sleep(1)
    return True


def restore(kind, r):
    """Takes a copy of the metadata, lets the load run on, kills every daemon and goes back to the copy. Some servers may start late."""
    if not healthy(kind): return
    copied, nodes = now(), list(c.addr)
    if kind == 'recover':
        if not operate(f'backup {c.root}/backup'): return
    else:
        with fault('pause', *nodes), stopped(*nodes):
            voters = [x for x in nodes if not sh(f'cp -a {c.dir(x)}/voter {c.dir(x)}.voter')]
    if r.random() < .3: grow(), sleep(8)
    sleep(r.choice([.3, 3, 8]))
    nodes, late = list(c.addr), r.sample(c.stores, r.choice([0, 1, 3]))
    with fault(kind, *nodes) as times:
        c.kill(*nodes)
        times.update(copied=copied, down=now(), up=now())
        if kind == 'recover':
            shutil.rmtree(c.dir('m')), operate(f'recover --dir {c.dir("m")} --from {c.root}/backup --yes --timeout 3s')
        else:
            for x in voters: shutil.rmtree(c.dir(x) + '/voter'), os.rename(c.dir(x) + '.voter', c.dir(x) + '/voter')
            for x in voters: sh(f'rm -rf {c.dir(x)}/anchors {c.dir(x)}/*/born-*')  # or the service would wait for `recover`
        revive(x for x in nodes if x not in late), sleep(8), revive(late)
        c.until_ok(30), c.attempt('fsck')
    sleep(10)


def misplace(kind, r):
    """After a power cut, two servers or all have one another's `records`. The operator notices, and puts them back."""
    nodes, some = list(c.addr), r.sample(c.stores, r.choice([2, len(c.stores), len(c.stores)]))
    def move(step):
        for x in some: os.rename(c.dir(x) + '/records', c.dir(x) + '.records')
        for i, x in enumerate(some): os.rename(c.dir(some[(i + step) % len(some)]) + '.records', c.dir(x) + '/records')
    with fault(kind, *nodes) as times:
        c.kill(*nodes), move(1), times.update(up=now()), revive(nodes)
        for x in some: c.may_exit(x)
        sleep(14), c.kill(*nodes), move(-1), revive(nodes)


def without_disks(kind, r):
    """More servers than the code has parities start on empty mount points. After a power cut, their disks are mounted over them as they
    run (`late-mount`). Or they reboot one by one (`unmounted`). In the end they are restarted with their disks, which are intact."""
    nodes, some = list(c.addr), r.sample(c.stores, PARITIES + 1)
    real = ids(*some)
    sleep(15)  # so that the disks have something to lose
    def boot(x): os.rename(c.dir(x), c.dir(x) + '.disk'), os.mkdir(c.dir(x)), c.start(x), c.may_exit(x)
    with fault(kind, *(nodes if kind == 'late-mount' else some)) as times:
        times.update(up=now())
        if kind == 'late-mount':
            c.kill(*nodes), revive(x for x in nodes if x not in some)
            for x in some: boot(x)
            sleep(8)
        else:
            for x in some:
                c.kill(x), boot(x), sleep(6)
                with flag('quiet'): c.until_ok(20)
        destroyed.update({n: address for n, address in ids(*some).items() if n not in real})
        if kind == 'late-mount':
            for x in some: must(sh(f'mount --bind {c.dir(x)}.disk {c.dir(x)}'))
            sh(f'cd {c.mnt[0]}; for i in $(seq 24); do (head -c 4M /dev/zero >litter$i; rm litter$i) & done &>/dev/null; wait', 20), sleep(10)
        c.kill(*some)
        for x in some: sh(f'umount {c.dir(x)}'), shutil.rmtree(c.dir(x)), os.rename(c.dir(x) + '.disk', c.dir(x))
        revive(some)


def two_old_disks(kind, r):
    """Names change while a minority of the voters is cut off. The others go down, and two come back first, with old disks.
    All data has healed by then, so that the code can spare those two."""
    voters = [*map(c.name, c.status(15).get('voters', []))]
    r.shuffle(voters)
    minority = (len(voters) - 1) // 2
    old, away, late = voters[:2], voters[2:2 + minority], voters[2 + minority:]
    with fault('pause', *old), stopped(*old):
        for x in old: sh(f'cp -a {c.dir(x)} {c.dir(x)}.old')
    sleep(4)
    with contextlib.ExitStack() as only_names:
        only_names.enter_context(flag('only-names')), sleep(4)
        if not healthy(kind): return [shutil.rmtree(c.dir(x) + '.old') for x in old]
        with fault(kind, *voters) as times:
            with contextlib.ExitStack() as cut:
                for x in away: cut.enter_context(dark(x))
                sleep(8), c.kill(*old, *late)
            for x in old: shutil.rmtree(c.dir(x)), os.rename(c.dir(x) + '.old', c.dir(x))
            times.update(up=now()), revive(old), only_names.close(), sleep(15), revive(late)


def old_disks(kind, r):
    """More disks than the code has parities go back in time together, under load and with their anchors. Writes are lost for good.
    The operator accepts the old disks as `status` says, but not the losses, so no read may ever show the older bytes."""
    if not healthy(kind): return
    old = r.sample(c.stores, PARITIES + 1 + A.seed % 3)
    sleep(10)
    with fault('pause', *old), stopped(*old):
        for x in old: sh(f'cp -a {c.dir(x)} {c.dir(x)}.old')
    sleep(12)
    with fault(kind, *old) as times:
        c.kill(*old)
        for x in old: shutil.rmtree(c.dir(x)), os.rename(c.dir(x) + '.old', c.dir(x))
        times.update(up=now()), revive(old), sleep(A.deadline + 5)
        for command in set(re.findall(r'`stripeline (server accept[^`]+)`', ' '.join(c.cli('status --timeout 5s').split()))): operate(command)
        sleep(10)
    sleep(45)  # new files must work


def migrate(kind, r):
    """Moves the files of one directory from code to code, through any mount, and kills some of those commands part way."""
    with fault(kind):
        end = now() + 10
        while now() < end:
            words = [BIN, 'migrate', r.choice(c.mnt) + '/w/moving', '--code', r.choice(MIGRATED_CODES)]
            with contextlib.suppress(sp.TimeoutExpired): sp.run(words, capture_output=True, timeout=r.choice([r.uniform(.02, .4), 10]))
            sleep(.1)


def maintain(kind: str, r: random.Random) -> None:
    """A planned stop of one server, or of the whole cluster. One server stays away for twice the grace, and must keep its seats."""
    if not healthy(kind): return
    x = r.choice(c.stores)
    target, nodes = (c.addr[x], [x]) if kind == 'maintenance' else ('--all', list(c.addr))
    def seats() -> int: return sum(e['seats'] for e in c.status(15).get('servers', []) if e['address'] == c.addr[x])
    if not operate(f'maintenance start {target} --for 10m'): return
    before = seats()
    with fault(kind, *nodes):
        c.kill(*nodes), revive(y for y in nodes if y != x), sleep(25)
        note(op='maintained', node=x, before=before, after=seats()), revive([x])
    sleep(5), operate(f'maintenance end {target}')


def reboot(kind: str, r: random.Random) -> None:
    """A server returns with its disk while it is being replaced, or just after."""
    if not healthy(kind): return
    with dead(kind, r.choice(c.stores)): sleep(r.uniform(12, 25))
    sleep(15)  # until it has asked for its seats, health is ok without it


def break_route(kind: str, r: random.Random) -> None:
    """One node cannot reach one daemon, for longer than a lease and a deadline. All others can."""
    y = r.choice([r.choice(c.stores), c.name(c.status(15).get('leader') or c.addr['m'])])
    x = r.choice([f'f{r.randrange(A.mounts)}'] * 2 + [r.choice([s for s in c.stores if s != y])])
    with fault(kind, y) as more, dark(x, [y]): more.update(source=x), sleep(A.deadline + 5)


@contextlib.contextmanager
def delayed(seconds: float, jitter: float, step: float = 0) -> Iterator[None]:
    """Each daemon is one `step` further away than the last."""
    for n, proxy in enumerate(proxies): proxy.delay(seconds + n * step, jitter)
    yield
    for proxy in proxies: proxy.delay(0)


def start_proxies() -> list[Proxy]:
    """Sends every node's connections through a proxy, or only the first mount's, because many kernels have no `netem`."""
    nodes = group('f0') if 'far-mount' in A.faults else f'>= {group("m")}'
    must(sh(f"""ip link set lo up; nft 'add table ip slow; add chain ip slow o {{ type nat hook output priority -100; }};
        add rule ip slow o meta skgid {nodes} tcp dport {PORT} dnat to :{PORT + 1}'"""))
    return [Proxy(f'127.0.1.{n}', PORT + 1) for n in (200, *range(1, A.servers + 1))]


@contextlib.contextmanager
def severed(x: str, ys: list[str]) -> Iterator[None]:
    """Cuts the routes between one daemon and some others, both ways."""
    with contextlib.ExitStack() as cuts:
        for cut in dark(x, ys), *(dark(y, [x]) for y in ys): cuts.enter_context(cut)
        yield


def degrade_network(kind: str, r: random.Random) -> None:
    """A fault that stays for three leases, or for a hundred round trips. Work must go on meanwhile."""
    if not healthy(kind): return
    x = r.choice(c.stores) if kind == 'narrow-server' else c.name(c.status(15)['leader'])
    others, it = [y for y in c.addr if y != x], hosts([x])
    def calls_to(ys: list[str]) -> str: return f'ip daddr {hosts(ys)} tcp dport {PORT} {FROM_DARK} drop'
    if kind in ('delay', 'jitter'): nodes, how = [], delayed(.65, 0) if kind == 'delay' else delayed(0, 1)
    elif kind == 'far-mount': nodes, how = [], delayed(.04, 0, .04)
    elif kind == 'leader-uncalled': nodes, how = [x], dropping(x, f'ip daddr {it} tcp dport {PORT} drop')
    elif kind == 'leader-mute': nodes, how = [x], dropping(x, calls_to(others))
    elif kind == 'leader-partial': nodes, how = [x], dropping(x, calls_to(r.sample(others, r.randint(2, len(others) - 1))))
    elif kind == 'leader-half': nodes, how = [x], severed(x, r.sample(voters := [y for y in map(c.name, c.status(15)['voters']) if y != x], (len(voters) + 1) // 2))
    else: nodes, how = [x], dropping(x, f'ip daddr {it} meta length > 1400 drop; ip saddr {it} meta length > 1400 drop')
    with fault(kind, *nodes) as more, how: more.update(lasting=True), sleep(150 if kind in judge.DELAYS else 45)


@contextlib.contextmanager
def next_round_misses(x, some, r):
    """Lets a mount's calls gather at the end of a round, the first or the second, and keeps their next round from some servers."""
    with contextlib.ExitStack() as cut:
        with dark(x, ['m']) as table: lockstep(table, r.choice([.5, .5, 1.5])), cut.enter_context(dark(x, some))
        sleep(.5)
        yield


def rot(x, r):
    """Garbles one block in each of a dead node's larger files."""
    for name in sorted(filter(os.path.isfile, glob.glob(c.dir(x) + '/*/*'))):
        with open(name, 'r+b') as f:
            if blocks := len(f.read().rstrip(b'\0')) // 4096: os.pwrite(f.fileno(), r.randbytes(4096), r.randrange(blocks) * 4096)


def fill(kind, r):
    with fault(kind):
        hog = spawn('hog', r.randrange(A.mounts))
        finish([hog], 160)
        if hog[1].poll() is None: note(op='filled', error='a job that never ends')
        elif hog[1].poll(): note(op='crashed', client=hog[0])


def hit_servers(kind, r):
    global last_loss
    if kind in LASTING: return degrade_network(kind, r)
    if kind in DISASTERS:
        if kind in ('misplaced', 'late-mount', 'unmounted'):
            if not healthy(kind): return
            last_loss = kind
        stage = {'recover': restore, 'by-hand': restore, 'misplaced': misplace, 'two-old-disks': two_old_disks, 'fill': fill,
                 'old-disks': old_disks, 'migrate': migrate, 'maintenance': maintain, 'shutdown': maintain, 'reboot': reboot, 'route': break_route}
        return stage.get(kind, without_disks)(kind, r)
    x, y, z = r.sample(c.stores, 3)
    status = c.status(15)
    if kind == 'leader': x = c.name(status.get('leader') or c.addr['m'])
    if kind == 'old-voter': x = c.name(r.choice(status.get('voters') or [c.addr['m']]))
    if kind in ('restart', 'pause', 'cutoff', 'wipe') and r.random() < .25: x = 'm'
    if kind.startswith(('wipe', 'old', 'loss', 'blackout', 'rot')) and not healthy(kind): return
    seconds, long = r.choice([1, 3, 6, 14]), A.deadline + 12
    def wipe(): shutil.rmtree(c.dir(x))
    if kind.startswith(('wipe', 'loss', 'blackout')):
        destroyed.update(ids(x) if x != 'm' else {x: c.addr[x]})
        last_loss = kind
    if kind in ('restart', 'leader'):
        with dead(kind, x): sleep(seconds)
    elif kind in ('pause', 'cutoff'):
        with fault(kind, x), stopped(x) if kind == 'pause' else dark(x): sleep(seconds)
    elif kind == 'wipe':
        with dead(kind, x): wipe(), sleep(seconds)
    elif kind in ('old-disk', 'old-voter'):
        with fault('pause', x), stopped(x): sh(f'cp -a {c.dir(x)} {c.dir(x)}.old')
        sleep(5)
        if not healthy(kind): return shutil.rmtree(c.dir(x) + '.old')
        with dead(kind, x): wipe(), os.rename(c.dir(x) + '.old', c.dir(x))
    elif kind == 'rot':
        with dead(kind, x): rot(x, r)
        c.until_ok(10), c.attempt('fsck')  # which finds the damage that nobody has read, so that it has healed before the next
    elif kind == 'grow': grow()
    elif kind == 'drain':
        with draining(x) as command, contextlib.suppress(sp.TimeoutExpired): command.wait(15)
    elif kind == 'outage':
        with dead(kind, *r.sample(c.stores, min(len(c.stores), PARITIES + r.choice([1, 2])))): sleep(A.deadline + 5)
    elif kind == 'stall':
        pair = r.sample(c.stores, PARITIES)
        with fault(kind, *pair), stopped(*pair): sleep(r.uniform(2, 4))
    else:  # a node dies with its writes part way; one server is lost for good, as another is drained, or two restart, or everything does
        m = r.randrange(A.mounts)
        others = {'loss+drain': [f'f{m}'], 'loss+restart': [y, z, f'f{m}'],
                  'blackout': [s for s in ['m'] + c.stores if s != x] + [f'f{i}' for i in range(A.mounts)]}[kind.removesuffix('-step')]
        with contextlib.ExitStack() as until_wiped:
            with mounts_lane, fault(kind, x, *others):
                with dark(x), next_round_misses(f'f{m}', [x, y, z], r) if kind == 'blackout-step' else dark(f'f{m}', [x, y, z]):
                    sleep(.6), c.kill(*others)
                    kill_clients([slot for slot in clients if f'f{slot[0]}' in others])
                    if kind == 'loss+drain': until_wiped.enter_context(draining(y)), sleep(2)
                    until_wiped.enter_context(dead('loss', x))
                revive(others), start_clients()
            sleep(long), wipe()


def evict(kind: str, m: int, r: random.Random) -> None:
    """Evicts a mount that runs, is paused, or has its packets held. It wakes afterwards, and is then replaced."""
    x = f'f{m}'
    listed = [e for e in json.loads(c.cli('client list --json --timeout 60s'))['clients'] if e['mount_point'] == c.mnt[m]]
    with fault(kind, x) as times:
        state = r.choice([contextlib.nullcontext(), paused := stopped(x), dark(x), dark(x, list(c.stores))])
        with flag(f'soon{m}'), state:
            sleep(r.choice([.5, .5, 17]))
            if operate(f'client evict {min(listed, key=lambda e: e["age_seconds"])["id"]}'): times.update(evicted=now())
            with flag(f'evicted{m}'): sleep(2)
        if state is paused: times.update(resumed=now())
        sleep(8), c.kill(x), times.update(replaced=now()), revive([x])


def hit_mounts(kind, r):
    m = r.randrange(A.mounts)
    x = f'f{m}'
    def kill_some(): kill_clients([(m, i) for i in range(len(ROLES)) if r.random() < .3])
    def out(how, seconds, then=lambda: 0):
        with fault(kind, x), contextlib.ExitStack() as flags, how:
            flags.enter_context(flag(f'out{m}')), sleep(1), then(), sleep(seconds - 1)
            flags.enter_context(flag(f'waking{m}')), sleep(.1)
    with mounts_lane:
        if kind == 'client-kill':
            with fault(kind): kill_some()
        elif kind == 'mount-kill':
            with dead(kind, x): sleep(r.random() * 3)
        elif kind in ('mount-pause', 'mount-freeze'):  # shorter and longer than its lease
            with flag(f'soon{m}'): sleep(.5), out(stopped(x), r.uniform(4, 8) if kind == 'mount-pause' else 19)
        elif kind == 'hold-step':
            with fault(kind, x), flag(f'aim{m}'), dark(x, ['m']) as table:
                lockstep(table, r.choice([1, 1, 2]))
                if A.deadline < 10 and r.random() < .6: sleep(A.deadline + 1)  # they fail first, and the lease does not lapse
                with flag(f'kill{m}'): sleep(1.5)
        elif kind == 'mount-lapse':  # long enough for a successor to take its files over
            with fault(kind, x) as times, flag(f'soon{m}'):
                sleep(.5)
                with r.choice([stopped, dark])(x):
                    sleep(20)
                    with flag(f'lapsed{m}'): sleep(5)
                    times.update(woke=now())
            sleep(6)
        elif kind == 'mount-evict': evict(kind, m, r)
        elif kind in OF_DATA:  # its writes, or all its requests, are held up, and TCP delivers them after their callers, or the mount too, have been killed
            with fault(kind, x):
                with flag(f'soon{m}'), contextlib.ExitStack() as hold:
                    if kind.endswith('names'): sleep(.25)  # for the jobs to reach their next change of a name
                    hold.enter_context(dark(x, list(c.addr) if kind.endswith('names') else c.stores)), hold.enter_context(flag(f'held{m}'))
                    sleep(.5)
                    if kind.startswith('mount-kill'): c.kill(x)
                    sleep(r.uniform(1.5, 3))
                if kind.startswith('mount-kill'): revive([x])
        elif kind == 'mount-cutoff': out(dark(x), r.choice([4, 19]))
        else:
            leader = c.name(c.status().get('leader') or c.addr['m'])
            held = dark(x, r.choice([[leader], list(c.addr), list(c.stores), r.sample(c.stores, 3)]))
            out(held, r.uniform(2, 5), kill_some) if kind == 'hold' else out(held, A.deadline + 5)
        sleep(1), start_clients()


def lane(hit, kinds):
    """Takes its kinds of fault in turn, in an order that the seed fixes."""
    r = random.Random(f'{A.seed} {hit.__name__}')
    kinds = [k for k in kinds if k in A.faults]
    try:
        for n, kind in enumerate(itertools.cycle(r.sample(kinds, len(kinds)))):
            sleep(r.uniform(1, 4))
            if n >= len(kinds) and now() > start + A.seconds: return
            hit(kind, random.Random(r.random()))
    except Exception:
        traceback.print_exc(), say('INCONCLUSIVE: the nemesis failed'), os._exit(2)


def finish(processes, seconds):
    end = now() + seconds
    for _, process in processes:
        with contextlib.suppress(sp.TimeoutExpired): process.wait(max(0, end - now()))


def complete(processes: list[tuple[int, sp.Popen]], seconds: float) -> None:
    """A client that fails, or has not ended in time, leaves the run with no verdict."""
    finish(processes, seconds)
    for n, process in processes:
        if process.poll() != 0: note(op='crashed', client=n)


def give_up_losses() -> None:
    """After too many old disks, health may wait until the damaged files are deleted and the losses accepted, but no longer."""
    sh(f'rm -rf {c.mnt[0]}/w'), operate('accept-losses')
    note(op='heal', what='health after the losses were accepted', ok=c.until_ok(120), says=c.brief())


proxies = start_proxies() if {*judge.DELAYS} & {*A.faults} else []
c = Cluster(A.servers, A.code, A.deadline, A.mounts, lambda **e: note(op='exit', **e), A.disk, A.trust_clocks, A.mount_kinds, A.shipped, A.power_cuts)
os.mkdir(c.mnt[0] + '/w'), os.chmod(c.mnt[0] + '/w', 0o777)
if A.buffered: must(sh(f'{BIN} setstripe {c.mnt[0]}/w --buffered'))
else: must(sh(f'{BIN} setstripe {c.mnt[0]}/w --no-buffered'))  # this judge takes a returned write to be on disk
for folder in 'names', 'race', 'slabs', 'moving', 'cached', 'spare', 'late-names', 'jail': os.mkdir(f'{c.mnt[0]}/w/{folder}')
for m in range(A.mounts) if {*LASTING} & {*A.faults} else []:
    os.mkdir(f'{c.mnt[0]}/w/mint{m}'), os.mkdir(f'{c.mnt[0]}/w/revisit{m}'), os.mknod(f'{c.mnt[0]}/w/revisit{m}/old')
os.makedirs(c.mnt[0] + '/w/batons/folder/0'), os.mkdir(c.mnt[0] + '/w/batons/file'), os.mknod(c.mnt[0] + '/w/batons/file/0')
confined = {name: A.mounts + 2 + i for i, name in enumerate(CONFINEMENTS) if A.confined}
for name, i in confined.items(): c.mount(i, *CONFINEMENTS[name])
for code in MIGRATED_CODES if 'migrate' in A.faults else []: operate(f'code add {code}')
if A.trash: ways.tool(BIN, 'trash', 'set', c.mnt[0] + '/w', '--keep', '1d')
for (unit, limit), n in itertools.product(judge.LIMITS.items(), range(A.quotas)):
    os.makedirs(folder := f'{c.mnt[0]}/w/quotas/{unit}{n}'), os.chmod(folder, 0o777)
    account = folder if A.accounts == 'dir' else str(owner(f'{unit}{n}'))
    ways.tool('env', '-C', folder, BIN, 'quota', 'set', f'--{A.accounts}', account, f'--{unit}', str(limit))
start = now()
json.dump(dict(vars(A), root=c.root, start=start, confined=confined), open(A.record + '/run.json', 'w'))
start_clients(), sleep(4)
lanes = [threading.Thread(target=lane, args=a) for a in ((hit_servers, OF_SERVERS + DISASTERS + OF_DISKS + LASTING), (hit_mounts, OF_MOUNTS + OF_DATA))]
for t in lanes: t.start()
for t in lanes: t.join()
sleep(max(8, start + A.seconds - now()))

say('the faults are over')
open(A.record + '/stop', 'w').close()
complete([*clients.values()], max(60, 3 * A.deadline))
has_losses = 'old-disks' in A.faults
healed = heal(10 if has_losses else 120)
if not has_losses: note(op='heal', what='health', ok=healed, says=c.brief())
if healed: confirm_losses()
so_far = judge.load(A.record)
restored = any('copied' in e for e in so_far.events)
if restored: c.attempt('fsck')  # which links the files that lost their names
changes = [e for e in so_far.calls if e['op'] in judge.CHANGES and e['ok']]
written = {(e['file'], restored and e['inode']) for e in changes if not restored or e['op'] != 'truncate'}
written |= {(e['file'], False) for e in so_far.calls if e['file'].startswith('late-names/')}
json.dump(sorted(written), open(A.record + '/files.json', 'w'))
note(op='final', t0=now())
patience = 250
c.mount(A.mounts), complete([spawn('final', A.mounts)], patience)
if A.quotas: complete([spawn('tally', A.mounts)], patience)
sound, says = c.attempt('fsck')
if not has_losses: note(op='heal', what='fsck', ok=sound, says=says)
c.mount(A.mounts + 1)
with dead('last', 'm', random.Random(A.seed).choice(c.stores)): complete([spawn('final', A.mounts + 1)], patience)
if has_losses: give_up_losses()
c.roll_call(list(c.p))
note(op='end', t0=now(), nodes=len(c.p))
c.kill(*c.p)
shutil.copytree(c.root + '/logs', A.record + '/logs')
sys.exit(judge.report(judge.load(A.record)))
