#!/bin/sh
# Runs tor in the role given. Keys are made inside the run, from the seed, so each authority
# serves the line by which the others will know it.
set -e
role=$1 name=$(hostname) address=$(hostname -i)
mkdir -p -m 700 data data/keys

cat > torrc <<END
DataDirectory data
TestingTorNetwork 1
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
    cat >> torrc <<END
DirPort 9030
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
TestingV3AuthInitialVotingInterval 20
TestingV3AuthInitialVoteDelay 4
TestingV3AuthInitialDistDelay 4
V3AuthVotingInterval 20
V3AuthVoteDelay 4
V3AuthDistDelay 4
TestingDirAuthVoteGuard *
END
fi

for authority in authority0 authority1 authority2; do
    until busybox wget -q -O - "http://$authority:8080/line" >> torrc; do sleep 1; done
done
exec tor -f torrc
