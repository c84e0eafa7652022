# The ways in which a program can send or write a text. A test adds what it does with them.
import ctypes, gzip, json, logging.handlers, mmap, os, random, select, socket, struct, sys, threading, time, traceback, zlib

file, udp = os.open('log', os.O_CREAT | os.O_WRONLY), socket.socket(type=socket.SOCK_DGRAM)
server = socket.create_server(('', 5000))
client = socket.create_connection(('127.0.0.1', 5000))
peer = server.accept()[0]
WRITEV, WRITE, SEND = 2, 23, 26

def log_to(handler):
    logging.basicConfig(handlers=[handler])
    logging.exception('failed')

def answer(text):
    threading.Timer(0.1, lambda: peer.send(text) if text else peer.shutdown(socket.SHUT_WR)).start()

def attempt(action, argument):
    try: action(argument)
    except OSError: pass

def noise(length):
    return random.randbytes(length).hex().encode() + b'\n'

def zstd(data):
    packed = ctypes.create_string_buffer(9999)
    length = ctypes.CDLL('libzstd.so.1').ZSTD_compress(packed, len(packed), data, len(data), 3)
    return packed[:length]

def post(body):
    return b'POST /reports HTTP/1.1\r\nContent-Length: %d\r\n\r\n' % len(body) + body

def gelf(packed):
    # The last chunk is tiny, and each may wait for the lookup of a name.
    for number, chunk in enumerate([packed[:50], packed[50:-15], packed[-15:]]):
        time.sleep(0.001)
        udp.sendto(b'\x1e\x0fmessage1' + bytes([number, 3]) + chunk, ('127.0.0.1', 12201))

def sentrys_event():
    kind, error, stack = sys.exc_info()
    frames = [{'filename': 'app.py', 'abs_path': it.filename, 'lineno': it.lineno} for it in traceback.extract_tb(stack)]
    chain = [{'type': it, 'value': str(error), 'stacktrace': {'frames': frames}} for it in ['KeyError', kind.__name__]]
    return b'{"type":"event"}\n' + json.dumps({'exception': {'values': chain}}).encode()

def address(data):
    return ctypes.cast(data, ctypes.c_void_p).value

def call(*words):
    result = ctypes.CDLL(None).syscall(*map(ctypes.c_long, words))
    if result < 0: os.abort()
    return result

def aio(text):
    context = ctypes.c_long()
    call(206, 1, ctypes.addressof(context))
    request = struct.pack('16xHhIQQ24x', 1, 0, file, address(text), len(text))
    requests = struct.pack('Q', address(request))
    call(209, context.value, 1, address(requests))

def ring(operation, target, text):
    parameters = ctypes.create_string_buffer(120)
    fd = call(425, 1, address(parameters))
    tail, = struct.unpack_from('I', parameters, 44)
    queue, entries = mmap.mmap(fd, 4096), mmap.mmap(fd, 64, offset=0x10000000)
    vector = struct.pack('QQ', address(text), len(text))
    data, length = (vector, 1) if operation == WRITEV else (text, len(text))
    struct.pack_into('BxxxiQQI', entries, 0, operation, target, 0, address(data), length)
    struct.pack_into('I', queue, tail, 1)
    call(426, fd, 1, 1, 1, 0, 0)

