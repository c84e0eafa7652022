set -e
wget -q -O - http://server/cgi-bin/greet
nslookup server
ip address show eth0
ping -c 3 server
ps
