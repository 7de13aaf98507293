# guarded.pl ROLE: one of three processes around the file "lock". Each says "ready", and goes on at each line of its input.
#   holder    has the lock, and never closes it
#   neighbour is the same user, and only has the file open
#   stranger  is another user, and says which changes to the file "data" it can make
use strict;
use POSIX ();

my ($role) = @ARGV;
$| = 1;
POSIX::setuid($role eq "stranger" ? 61001 : 61002);
open(my $file, "+<", $role eq "stranger" ? "data" : "lock") or die "open: $!";
flock($file, 2) or die "flock: $!" if $role eq "holder";
print "ready\n";
while (<STDIN>) {
    print "small write, " if syswrite($file, "2");
    print "large write, " if syswrite($file, "2" x 2**20);
    print "truncate, " if truncate($file, 1);
    print "rename" if rename("data", "moved");
    print "\n";
}
