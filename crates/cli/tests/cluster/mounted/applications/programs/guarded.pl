# guarded.pl SCENE HOLDER: root starts a command that is related in one way to the user HOLDER, who locks the file SCENE.lock.
# The command writes SCENE.data and says "ready". At the end of its input it says which further changes it could make.
use strict;
use POSIX ();

my ($scene, $holder) = @ARGV;
my $user = 61001;
$| = 1;

sub open_as {
    my ($uid, $name) = @_;
    local $> = $uid;
    open(my $file, "+<", "$scene.$name") or die "$name: $!";
    $file
}

sub take_lock {
    my $lock = open_as($holder, "lock");
    flock($lock, 2) or die "flock: $!";
    $lock
}

# The holder closes the first pipe once it has the lock, and keeps that until the command has closed the second.
pipe(my $locked, my $locking) && pipe(my $ended, my $running) or die;

sub hold {
    close $running;
    POSIX::setuid($holder);
    my $lock = take_lock();
    close $locking;
    <$ended>;
    exit;
}

POSIX::setsid();
my ($lock, $data);
if ($scene eq "child") {
    hold() if fork;
    POSIX::setsid();
} elsif ($scene eq "orphan") {
    if (fork) { wait; hold() }
    exit if fork;
} elsif ($scene eq "heir") {
    $lock = take_lock();
} else {
    hold() unless fork;
}
close $locking;
<$locked>;
if ($scene eq "login") {
    open(my $login, ">", "/proc/self/loginuid") or die "loginuid: $!";
    syswrite($login, $holder) or die "loginuid: $!";
}
$lock = open_as($user, "lock") if $scene eq "stranger";
($data, $user) = (open_as($user, "data"), $holder) if $scene eq "redirected";
POSIX::setuid($user);
$data //= open_as($user, "data");
syswrite($data, "1" x 2**20) or die "write: $!";
print "ready\n";
<STDIN>;
print "small write\n" if syswrite($data, "2");
print "large write\n" if syswrite($data, "2" x 2**20);
print "truncate\n" if truncate($data, 1);
print "rename\n" if rename("$scene.data", "$scene.moved");
