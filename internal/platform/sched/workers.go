package sched

import "sync"

const (
	// maxIdleWorkerCount bounds the goroutines that wait for a task. The collector shrinks their stacks.
	maxIdleWorkerCount = 16
	// reservedFrameBytes makes the runtime grow a stack to 16 KiB, which a typical request needs.
	reservedFrameBytes = 10 << 10
)

// workerPool runs tasks on goroutines that have run others before. A new goroutine starts with a stack of 2 KiB, and copies it
// 3 or 4 times during a typical request. See journal/decisions/churn-cost.md. The zero value is ready.
type workerPool struct {
	mutex sync.Mutex // protects idle
	// idle has the inbox of each waiting goroutine. The last one has run most recently, so its stack is likeliest to be cached.
	idle []chan func()
}

// startTask never blocks.
func (p *workerPool) startTask(task func()) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	inbox := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	inbox <- task
}

func (p *workerPool) runWorker(task func()) {
	inbox := make(chan func(), 1)
	for ; ; task = <-inbox {
		growStack(-1)
		if task(); !p.tryAddIdle(inbox) {
			return
		}
	}
}

// growStack grows a new or shrunk stack in one step, while it has few frames to adjust. A negative index leaves the frame untouched.
// See journal/decisions/process-costs.md.
//
//go:noinline
func growStack(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [reservedFrameBytes]byte
	return frame[index]
}

func (p *workerPool) tryAddIdle(inbox chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleWorkerCount {
		return false
	}
	p.idle = append(p.idle, inbox)
	return true
}
