. ./common.sh
from_pypi $(pick pickledb==0.9.2 "pickledb==1.3.2 orjson==3.10.15 aiofiles==24.1.0")
