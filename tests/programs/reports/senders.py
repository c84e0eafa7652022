# The ways in which a program can send or write a text. A test adds what it does with them.
import ctypes, json, logging.handlers, mmap, os, select, socket, struct, threading, time, traceback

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

