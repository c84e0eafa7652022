# Runs cases of Go's standard library, each in a process of its own and in its package's folder.
#
#     go.sh SOURCES PACKAGE.TEST...    prints "@ start CASE", then "@ pass CASE" or "@ fail CASE"

sources=$1
shift
for case; do
    package=${case%.*} test=${case#*.}
    echo "@ start $case"
    output=$(cd "$sources/$package" && "$PROGRAMS/${package##*/}.test" -test.short -test.v -test.run "^$test\$" 2>&1)
    case "$? $output" in
        "0 "*"--- PASS: $test ("*) echo "@ pass $case" ;;
        *) echo "@ fail $case" && printf '%s\n' "$output" >&2 ;;
    esac
done
