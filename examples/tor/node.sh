#!/bin/sh
# Runs tor in the role given. Keys are made inside the run, from the seed, so each authority
# serves the line by which the others will know it.
set -e
role=$1 name=$(hostname) address=$(hostname -i)
# What is outside the working directory is not stored with the run, and every node has a copy of the directory.
cd /var/tmp
mkdir -p -m 700 data data/keys

cat > torrc <<END
DataDirectory data
TestingTorNetwork 1
ConfluxEnabled 0
Log notice stdout
END
[ "$role" = client ] || cat >> torrc <<END
Nickname $name
ContactInfo nobody@$name
Address $address
ORPort 9001 IPv4Only
SocksPort 0
AssumeReachable 1
END
# Clients ask their guards for the directory, so other relays need not serve it.
case $role in middle | exit) echo 'DirCache 0' >> torrc ;; esac
[ "$role" != exit ] || cat >> torrc <<END
ExitRelay 1
ExitPolicy accept *:*
ServerDNSDetectHijacking 0
END

if [ "$role" = authority ]; then
    (cd data/keys && echo | tor-gencert --create-identity-key --passphrase-fd 0 -a "$address:9030")
    identity=$(awk '/^fingerprint/ { print $2 }' data/keys/authority_certificate)
    tor --hush -f - --DataDirectory data --ORPort 9001 --list-fingerprint
    mkdir public
    echo "DirAuthority $name orport=9001 v3ident=$identity $address:9030 $(cut -d' ' -f2 data/fingerprint)" > public/line
    busybox httpd -p 8080 -h public
    # The first consensus comes after 30 s, and the others hourly, as in the public network.
    cat >> torrc <<END
DirPort 9030
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
TestingV3AuthInitialVotingInterval 30
TestingV3AuthInitialVoteDelay 4
TestingV3AuthInitialDistDelay 4
V3AuthVotingInterval 1 hour
V3AuthVoteDelay 4
V3AuthDistDelay 4
TestingDirAuthVoteGuard 11.1.0.0/16
TestingDirAuthVoteGuardIsStrict 1
TestingDirAuthVoteExit 11.3.0.0/16
END
fi

for authority in authority0 authority1 authority2; do
    until busybox wget -q -O - "http://$authority:8080/line" >> torrc; do sleep 1; done
done
exec tor -f torrc
